# The queue

## The problem

At 49da2ab a second submission got a 409. An office that shares one cluster had to take turns by hand, and a planner with a
town of 2,000 intersections waited for a colleague's night. A night alone also leaves the cores about half idle, since its
workers wait for their neighbours and its two ends are serial. A study is hundreds of nights, so that half is worth having.

## Where a run waits

1. **In etcd, with its scenario.** An imported network is far larger than etcd's values, and a supervised etcd is lost in a
   power cut. We did not build this.
2. **In the client, which tries again.** Nothing is then promised, the order is left to chance, and a closed laptop loses its place.
3. **On the disks, as a checkpoint at the model's start.** Every run already begins by saving one. A queued run does the same in
   an epoch with no workers, which is what a repair is too.

We built the third, and it needed no new file and no new message. The record's list of runs is the queue, and an entry says
whether its run has started. After etcd is lost the census enters the runs in the order of their submission, which every manifest
carries. So the queue survives by the mechanism that was already tested.

"Queued" is not an outcome in the manifest. If it were, starting would be one more decision to order between old disks. It is
only the record's note that a run which should be running has not been given its turn.

A job builds the model before it knows whether it may start. So a bad scenario, or one that cannot fit, is refused when it is
submitted, and not an hour later.

## Who goes next

A small run must not wait for a large one. We first meant to let a run overtake any that was eight times its size. On paper a
steady stream of small runs then keeps a large one out for ever, since they take up its places and it cannot take theirs. So there
are four fixed classes by the number of LPs, each with its own places and its own order. The cost is that the borders are arbitrary,
and that a run with few LPs and a very distant end counts as small.

## Side by side, or overlapping

Both are settings of a run, so that they can be compared without restarting a cluster. `--runs-at-once K` overlaps K runs on all
the machines. Adding `--machines M` gives each its own.

A run on fewer machines still has all of them as members, and the others have no workers. We considered leaving them out of the
epoch. A machine that comes back with a later checkpoint would then need a rule of its own, and so would a machine that is to
replace a lost one. As it is, the idle members help to make the parts, and the price is that they carry every run's polls and
that the loss of any machine interrupts every run.

`benchmarks/cluster/nights.py` measures both against one night after another, and checks that every seed gives the same digests
in each way.

## What the simulator checks

A quarter of the seeds submit and delete other runs among their faults, and all draw how many may run at once. The checker
demands that no more than that many have started, that a run is not left queued while there is room, and that every other run
ends too. Before, a seed was over as soon as the watched run was.

## A first measurement on 100 machines

Four nights with different seeds, two at a time on all machines, gave 358 nights an hour. That is 0.91x what one after another gave on
400 workers, with the same digests. It is one short trial, before the later work on the kernel. Side by side on fewer machines has not
been run, but a night on 50 machines takes 13.5 s against 9.2 s on 100, which would be 1.36x.
