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

At first the user had to choose, and the default was two runs overlapping. Both are settings of a run, so that they can be compared without restarting a cluster. `--runs-at-once K` overlaps K runs on all
the machines. Adding `--machines M` gives each its own.

A run on fewer machines still has all of them as members, and the others have no workers. We considered leaving them out of the
epoch. A machine that comes back with a later checkpoint would then need a rule of its own, and so would a machine that is to
replace a lost one. As it is, the idle members help to make the parts, and the price is that the loss of any machine interrupts
every run.

At first the idle members also carried every run's polls. A run of 20 workers is polled about 300 times a second, and a poll costs an agent about
half a millisecond on the machines that we measured on, so ten such runs could have taken more than a core of each. Now a poll goes only down the branches of the
tree that lead to workers, unless it orders a cut (`protocol/src/audience.rs`). A member that is left out sends the heartbeats that polls stand in for. A tree of its
own for each run's workers would spare the one or two idle parents too, but cuts would then need a second tree.

`benchmarks/cluster/nights.py` measures each way against one night after another, and checks that every seed gives the same digests
in each way.

## What the simulator checks

A quarter of the seeds submit and delete other runs among their faults, and all draw how many may run at once. The checker
demands that no more than that many have started, that a run is not left queued while there is room, and that every other run
ends too. Before, a seed was over as soon as the watched run was.

## A first measurement on 100 machines

Four nights with different seeds, two at a time on all machines, gave 358 nights an hour. That is 0.91x what one after another gave on
400 workers, with the same digests. It is one short trial, before the later work on the kernel. Side by side on fewer machines has not
been run, but a night on 50 machines takes 13.5 s against 9.2 s on 100, which would be 1.36x.

## The queue shares out the machines

On 100 two-core machines, with no balancer, twenty nights gave these figures.

| way | nights an hour |
|---|---|
| One at a time | 392 |
| Two overlapping on all the machines, which was the default | 416 |
| Four apart, on 25 machines each | 453 |
| Ten apart, on 10 machines each | 504 |

A run on fewer machines has fewer borders, and fewer neighbours to wait for. So the best way needed two options and a division, and was
the worst for a night that came alone. Now a run that gives no options gets an allotment, by a rule in `queue/mod.rs` that has no clock.

- **A lone run takes everything.** The first of twenty is alone when it comes, so it takes all the machines for about 9 s, and the rest
  queue meanwhile. To wait and see whether more are coming would slow every run of a study, each of which comes alone. The price is that a
  second run waits for a long first one, where before it overlapped.
- **Waves are equal.** Nineteen go as ten and nine, and eleven as six and five. The runs that are going count as part of the wave. Without
  that, the third of nineteen would see 17 runs and room for 8, and take a sixth of what is left.
- **Machines are handed on as they come free,** in allotments no larger than those in use. At first the queue waited for runs in their last quarter, so that the nine of the
  second wave could have 11 machines each (`e6b4867`). We had supposed that a wave ends almost at once. On 100 real machines its runs took from 76 to 106 s, one of the next got a double allotment,
  and two were left without: 378 nights an hour, against 394 for the simpler rule in one run each. We considered
  letting runs grow when machines come free, but each step costs a recovery, and at the end of a wave there would be one for every run that ends.
- **The least allotment** is a tenth of the cluster, since nothing smaller was measured. It is also two machines, and a core for every 100,000
  LPs, which for the main job is the 20 workers that were measured. We first allowed 16. In one run of each on a busy machine, both gave the right digests, but 16
  moved 2.6 million LPs and took 1,188 core-seconds, where 20 moved 117,000 and took 776. Their largest workers took 599 and 529 MiB, of a budget of 512. The number of LPs is only a guess at the state's size, so a run that finds no room has its allotment doubled.
- **An allotment is a number, and not a list.** Each epoch takes that many of the least busy machines, so a lost machine needs no rule. The
  number is in the manifest, where a new coordinator finds it. Until it has, it starts no other run of that class.

The record's layout is unchanged: a limit of 0 stands for none. A run with `--workers` or `--machines` has said how large it is, so it gets no
allotment and overlaps with one other, as before. A limit now also holds against later runs, where before `--runs-at-once 1` only kept its own run waiting.

In a sixth of the simulator's seeds the watched run waits behind others that leave it to the queue. The checker demands that a lone run has
every sound machine, and that an allotment does not shrink from one epoch to the next. Two may overlap only after a fault or a lack of
memory, and then only if no sound machine was unused. A run may stop for lack of room only if all the machines together would lack it. At first it
also demanded workers on a machine whose fault had ended but which still called itself sick, and 2 seeds in 6,000 failed. Such a machine rightly gets none until its next trial.
It also found a real fault: a run that was resumed without its `--machines` kept that number as its allotment.
