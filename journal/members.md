# Members, the scheduler and stepping down

## A run's members

Every machine that was up was a member of every run. Killing one that had none of a run's workers cost that run its epoch and 3 s. With ten runs
on allotments one failure restarted all ten, and every checkpoint waited for the slowest disk of the cluster.

| option | finding |
|---|---|
| Enrol only the run's machines | Not built. A recovery would miss a further checkpoint elsewhere, and could not choose around a partition without a second round |
| Members only, and nothing on the others | Not built. The scenario would be on two disks, and `resume --recompute` could not survive the loss of that pair |
| **Enrol all, seat few** | Built. The others are dismissed as the epoch begins. Enough stay as witnesses to put the scenario and the manifests on `--copies` + 3 disks |

The simulator passed 999 of its first 1,000 seeds. In the other, a run with two workers on four machines kept restarting to take in machines that it could not use.
A run now takes no machine in while it has a standby, unless the newcomer adds a zone or has a further checkpoint.

A sick member is left out only if a standby has been probed. Counting on any machine that is up would loop for ever while the only healthy one is cut off.

Parts used to spread over the whole cluster. With narrow members, every small run's went to the first two machines, which also run etcd. Ties now go to the emptier disks, in steps of 2 GiB so that a study stays with its inputs.

The simulator's checks on allotments and on further checkpoints look at an epoch's members. They would have gone blind, so they now count the standbys too.

## Memory

The queue learnt that runs did not fit side by side only from the system's kills. It then held the run back until the others ended, counted
how often, and after the third time owed it a try alone. It now reserves each worker's budget. A run that is killed beside others all the same
claims the whole machine, which is the same mechanism, so the counts and the try alone are gone. Standing aside stays: a run that waits for a lost piece must not hold its machines.

A run that has started but is not yet placed counts on every machine. That let only eight runs of a wave of ten start at once, until runs of one class were known to lie apart.

## Stepping down

- **A distant coordinator.** With a second each way, heartbeats still flow, so nobody challenged it. The plan was complaints in etcd. With one record they would contend with
  every other write. The coordinator now asks a few machines, by an ordinary probe, whether they reach it as soon as they reach each other. A network that is slow everywhere raises no complaint.
  Asking one at a time and waiting for the answer was too slow: 11 attempts of 400 still stopped the run. It now asks at a fixed rate.
- **An heir.** A coordinator that steps down names its successor, as Raft's transfer of leadership does, so nobody waits out a silence and a challenge.
- **Two ways to keep office wrongly**, from 60,000 seeds. Any write answers a challenge, so a client that kept repeating a command kept a cut-off coordinator in office. One that gives way now holds its writes back.
  And stepping down to drain counted as its one turn at giving way.
- **Runs that end coordinators.** A loss during two suspects' turns is blamed on the second, perhaps wrongly. I built the alternative, in which it convicts neither and the next turns are four times as long.
  That never blames the wrong run, but a deadly one then ends more than the four coordinators that are promised, and it was taken out. The record is the same whether the first was slow to kill
  or the second quick. So no design has all three of a bounded turn, four losses and the right verdict.

## At scale

Two questions need many machines. Do 600 agents run the main job within 1.3 times the time of 100, even while they are joining? Does a day of 10M intersections finish, with one digest on two sizes of cluster?

The day does: rows `cd40d4fdfad1c618` and events `ad5d590b2c5a2351`, on 100 machines and on 40. The 600 agents did not: none of four runs finished in a minute.

From their logs I guessed at two causes, a timeout that was too short and agents that took their neighbours for starvation. Both were symptoms. Three more clusters, two of them with `perf` on the machines, found these:

| cause | how it showed | cure |
|---|---|---|
| The coordinator acted after every message, and while a submission waited it then wrote out which machines were absent | A third to a half of its time in `Roster::absent` and comparing names; eight coordinators in 51 s | It takes a burst of messages and then acts once. The words are made only for an answer |
| A sick member counted as an unexplained failure, and each of those had every machine probe eight times as many others | 185 agents failed their trials in one second, during a recovery | Sickness explains a failure, and probes only double |
| A slow round brought on hurried heartbeats, which made rounds slower | 5,500 messages a second; the coordinator's machine 82% busy and the others 25%; rounds of 210 ms | Above 200 machines, 800 heartbeats a second in all, and none hurried |
| Each checkpoint had new makers of parts, and each pair of machines that met opened four connections | 10,000 connections on a machine; 3 s to exchange rows | At most 128 makers, and a lane to an unlisted peer is dialled at its first message |
| Among 600, some machine is always swamped for a quarter of a second | Every epoch ended with one starved machine | There it takes two failed trials in a row |
| The tree's parents were 37 consecutive ranks, so six shared each of a few machines | By reading | They are spread evenly, in two levels |
| With 13 tiles a machine, the placement fell back from scatter to a compact cut | By reading | A large map is scattered down to four tiles a machine |

The first, second and last two together kept the coordinator from being challenged, but finished no run. With all seven, nights took 25.6 and 20.1 s with no recovery, against 13.3 and 14.6 s on 100 agents. They were not timed one by one.
What is left is the agents' own work, 490 to 690 core-seconds against 146: every worker has a relay, so frames share no packet. Giving one agent on each host all its workers would remove that, but would
say nothing of 600 machines, which is what the case stands for.

**That ratio did not hold.** At `32b02e5a`, on another cluster, two nights took 40.7 and 40.5 s against about 10, with the right digests and no recovery. The balancer moved 9M LPs in each, where it had moved 4M and 2M,
and the agents took 1,000 core-seconds. Each new grid gives every relay new neighbours to dial, which the planner's estimate of a move ignores. I do not know whether the later build or the other machines made it re-sort so often. That is the next thing to try.

One run with `--step 24000 --lead 4` fell to 400 events a second and stayed there. I take the cause to be the throttle on fixed paces: it blames each round for the work undone in it, though that was
executed long before, and so halves its reach down to one tick. It now has a floor while such work remains. That run was not repeated, and the simulator still finds such a crawl with a lead of 50, so the bug stays open.

With 30,000 runs kept, over half of the agents' time went on forking the builder, which copies the coordinator's page tables, and a submission took 97 ms against 51. `posix_spawn` cannot arm the signal
that ends a child with its parent, so the builder now arms it, and has a process group of its own in case it is paused sooner. With 100,000 runs a submission then took 26 ms, against 23 with 100.
The machine's load moved these figures by a factor of three, so only those taken together can be compared. The agents held 540 to 830 MB. Workers are still forked.

## Allotments that shrank

Three of 90,000 seeds ended with a run on fewer machines than its allotment, beside a sound spare. After two losses in quick succession every machine looked too risky, and only the run's own were exempt from probation.
A run on part of the cluster now exempts all that have been up as long. In the third seed the coordinator's own slow network had made the spare seem to lapse. It cannot know that, so there the check and the promise were narrowed.
