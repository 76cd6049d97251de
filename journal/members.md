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
- **Runs that end coordinators.** A loss during two suspects' turns is blamed on the second, perhaps wrongly. I built the alternative, in which it convicts neither and the next turns are four times as long.
  That never blames the wrong run, but a deadly one then ends more than the four coordinators that are promised, and it was taken out. The record is the same whether the first was slow to kill
  or the second quick. So no design has all three of a bounded turn, four losses and the right verdict.

## At scale

Two questions need many machines. Do 600 agents run the main job within 1.3 times the time of 100, even while they are joining? Does a day of 10M intersections finish, with one digest on two sizes of cluster?

The day does: rows `cd40d4fdfad1c618` and events `ad5d590b2c5a2351`, on 100 machines and on 40. The 600 agents do not. The client's figures were lost with the machines, so this is from the agents' logs of four runs in four minutes:

- The coordinator changed twelve times, mostly within a second of an epoch's end. It shared two cores with five other agents and six workers, and its followers gave it 0.55 s.
  A member's timeout, and so theirs, now grows by 3 ms for each machine. That has not been run at this size.
- Seven epochs or pairs of epochs ended because one agent's trial worker got under a tenth of a core. An agent knows only of its own workers, so it takes its five neighbours for starvation.
- Even an undisturbed epoch simulated only 05:00 to 07:16 in 20 s. Every worker then has a relay and channels of its own. I did not profile it, and it is the larger gap.
- A new coordinator began its first recovery before the guests had found it, and so lost a second to missing pieces.

With 10,000 runs kept, about half of the coordinating agent's time goes on forking the builder, which copies its page tables. That will grow with the catalog. `posix_spawn` would cure it,
but cannot arm the signal that ends a paused child with its parent.
