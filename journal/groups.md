# How do a year's runs stay in few groups?

## The problem

[Fixed pairs](copies.md) were fixed only within one epoch. Each run paired its own machines, and each repair chose new holders by the run's id. After 196 runs on 150 agents
a machine shared both copies of some part with about 9 others, and the number grew. Any two disks that died together would soon have lost some kept run.

## The options

These were weighed by reading, and the last was built.

| option | why not |
|---|---|
| Pair the cluster's machines by their places in the list | One join shifts every pair, so either all the data moves or the pairs pile up |
| Match them by a hash of their names | A join changes few pairs, but a new coordinator does not know the zone of a machine that is down, and so finds other pairs |
| Keep the groups in the catalog | A new kind of item, with its merge after a power cut, to say what the disks show already |
| Make each worker's partner a member of its epoch | The loss of a machine that does no work for a run would end its epoch |
| **Read the groups off the disks, prefer them, and empty the strays afterwards** | Built |

## The choice

Agents report the groups that their manifests name. The coordinator sorts the groups by their bytes, and calls one *established* unless some member already has three. An epoch takes established groups
among its members, those that do not overlap first, and pairs the rest as before. So saving sends as many bytes as it did, and in a cluster that has only had calm nights on all its machines, the same pairs.
A repair gives an orphan's pieces to a partner that it has, or else to the machine in the fewest groups. The pieces of any other group are moved once their run has ended.

The limit is three and not one, because with one the partner of a lost machine could get another only by breaking up some pair.

## The chance of a loss

`benchmarks/failures/year.py` has a formula, and draws years of faults from the same rates. It is a model, and runs no agent. The rates are assumptions: 600 machines, one disk in ten dies each year, a machine reboots weekly for 180 s,
and one power cut a year kills one disk in a hundred. A repair takes 250 s, which is 2.4 GB at the 10 MB/s of a machine that has workers.

| copies | groups on a machine | single deaths, by formula | in all, by formula | in 100,000 drawn years |
|---|---|---|---|---|
| 2 | 9, as before | 0.043% | 21.1% | 19.9% |
| 2 | 3 | 0.014% | 8.3% | 8.0% |
| 2 | 1 | 0.005% | 2.9% | 2.8% |
| 3 | 3 | 1e-10 | 0.060% | 0.050% |
| 3 | 1 | 4e-11 | 0.020% | 0.020% |

The formula is a little high where groups overlap, since it takes them to fail independently. Single deaths are too rare to draw at those rates. With 20 times as many and no power cut, the formula gives 15.7%, 5.6% and 1.9% for two copies, and 4,000 drawn years gave 15.1%, 5.4% and 2.1%.

We had expected the time of a repair to matter most. It hardly does: disks that die together cause over 99% of the losses, and only fewer groups or more copies help against those.
With two copies and two groups on a machine the chance is 1% for each hundred machines. So a cluster of over 200 gets three copies by default. That line is a judgement, and leaves the main job's hundred machines with two.
