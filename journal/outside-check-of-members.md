# The promises, checked from outside after each run got its own members

**The question.** A failure now ends only the epochs that use its machine, machines can be drained, and planners can rank and calibrate. Do
[the promises](../docs/evidence/promises.md) still hold? A model that wrote none of that code made this check. [replaced-tests.md](replaced-tests.md) has its reading of the changed tests.

It added the stories `calibration`, `ranking`, `drains` and `neighbours`, random forms of two of them, and `main_job.py`.

## The results

The builds were development builds, on nine shared cores of a machine whose load was between 35 and 120.

| code | check | result |
|---|---|---|
| `d630e3f2` | `calibration`; the main job through five faults | **The first bug**, below. The main job held |
| `9d617255` | 15 stories, 70 faults; a storm on eight machines with bad disks; 78 operations | Held |
| `9d617255` | `ranking-811` | **Ran out of time** at 83 of 124 runs, still advancing. The sequential ranking beside it took 150 s |
| `9d617255` | 1,500 fresh seeds | **The second bug** |
| `42fa4b66` | 7 stories, 31 faults | **The third bug** |
| `42fa4b66` | The example town's ranking, with deadlines, a killed command and workers | One digest, and the figure of `compare` |
| `01e24dec` | [The guide to a region](../docs/guide/region.md), as typed, from a wheel | Every step ran. Its text promised a clearer ranking than the deadline left |
| `a69762f3` | 12 stories, a storm, the main job and 2,000 fresh seeds; `ranking-811`, unchanged | Held |
| `660bcfdc` | 10 stories, a storm and the main job | Held |

No row was wrong, no GVT went back, and nothing saved was lost.

1. **A run named no GVT, though etcd had never been lost.** Its command was killed between drawing the run's id and submitting it, so `resume` could not say under which record it had first tried. The folder now keeps that (`505c6187`).
2. **A finished run was stopped for a manifest that other machines had** (seed 552001323, mended in `91bdf318`).
3. **A drain was refused for want of machines, with three to spare.** Two had been drained and restarted twice, and so counted as sick (mended in `febd1b31`).

Two of 1,500 seeds at `d630e3f2` also failed a new demand that most hosts show a command. The guarantees and the checker now ask that only of hosts in the coordinator's reach. Those two seeds were not replayed.

A story that runs out of time never records its chain's runs, so the judge then also reports runs that are made up or left out. Look at the time first.

Of ten planted bugs that were new or changed, seven were caught, two failed their checks in other words, and `admit-a-restarting-agent` was missed.

Not checked: real machines, wrong clocks, an object store, the queue's reservations of memory, verdicts on regions, a drain during a storm, and the other planted bugs.

## Earlier campaigns that have not been repeated

| check | commit | size | result |
|---|---|---|---|
| Fresh seeds | `7397866` | 100,000 | Three failed, none with a wrong row or a GVT that fell |
| Planted bugs | `aad7951` | 69 | All were caught |
| Real machines | `4a58760` | 22 machines, the main job three times, 17 faults | No promise was broken in 2.9 billion rows |
