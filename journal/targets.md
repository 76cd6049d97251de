# Which targets of release 0.7 were met?

Each target stands beside what was measured. Times on a hundred machines are from hosts that drift by twice, so only ratios of runs that took turns mean much.
Misses are in bold. Several targets about being right were narrowly missed, and most about speed by far.

## Losing nothing, and reading rightly

| target | measured |
|---|---|
| Adoption is all or nothing; identity comes from the command line; commands have preconditions | Built. [A separate record](../docs/evidence/fault-tests.md#the-latest-results) found no loss and no wrong answer |
| Disks and folders of 0.5 and 0.6 open whole | 202 checks, and none failed |
| 100,000 fresh seeds pass | **Five failed,** none with a wrong row. Two bugs are [open](bugs/five-seeds-of-thirty-thousand.md#five-more-from-100000) |
| The engine and cluster have 1,800 fewer lines than 55,964 | **About 59,300.** Traffic grew from 50,809 to about 69,700 |
| Tables are read as stated, or refused with a draft | Built. Two testers tried 253 files of their own. Most of the misreadings that they found are mended, and the rest are [listed](../README.md#known-issues) |
| The 1,900 lines that guess become 1,100 | **About 3,600** when last counted |

## Studies and verdicts

| target | measured |
|---|---|
| A study's margin misses in at most 5% of 200 draws | [4 of 200](../docs/evidence/settling.md) |
| A region's interval holds in 28 of 30 | **[27](earlier-verdicts.md#regions-with-a-formula-for-their-guard).** The three misses lie inside the long answer's own margin. Eight had no verdict |
| Median error under 10%, and half-width under 25% | 4.0% and 24.7%, over only seven clear effects |

## The night, against 0.6

| target | measured |
|---|---|
| 0.65 of the time and 0.75 of the core-seconds, on 100 machines | **[1.15 and 1.03](../docs/evidence/performance.md#a-hundred-machines),** by medians of three, which is within the noise |
| 0.8 and 0.8 on 32 cores | **[Level](instructions.md)** |
| Moving walls gain 1.25, 1.5 and 1.2 times over the best fixed placement | **[They lost](walls.md),** and no planner was built |
| 600 agents take at most 1.25 times as long as 100 | **Not run again.** Sixty took 1.54 times as long as ten |
| A light night within 1.5 times the floor of its hops | **Not shown.** A whole night takes [four times its limit](where-time-goes.md) on quiet hosts |

## The city's equilibrium

| target | measured |
|---|---|
| 3 core-hours, and 15 plain nights | **[6.5 to 6.9 core-hours](../docs/evidence/performance.md#a-study-of-the-main-jobs-city), and about 36 of that day's nights.** A [shorter ladder](round-the-jams.md#fewer-levels) lost |
| Hours within 0.5% of the full ladder's, a gap under 1%, one digest | Within 0.18%, at a gap of 0.90%, with one digest on 60 machines and on 100. An untuned city was within 0.04% |
| 1.5 s between runs | **Several seconds** |
| A loading costs 1.4 plain runs | **One to three** in time, on one day. Those at the true storage are the slowest |
| Chicago Sketch and Regional at 0.33 of the core-seconds | **0.8 and 0.65** |
| A replanning with tolls costs twice one without | Not measured again |

## Seventy-five verdicts

| target | measured |
|---|---|
| 10 core-hours for the median verdict, and 20 at most | [Five of ten](ten-verdicts.md) finished, at 2.2 to 3.1. **The dear five did not,** so there is no figure for 75 |
| The verdicts hold on the whole network | **Two small ones of those five were missed,** by 6.1 and 1.6 hours |
| 85% of the cores busy | **46%,** with ten projects |
| 0.9 of the pace with a loss every minute | **Not measured.** A ranking went on through eight losses |
| Under 2 GiB for a region of 16 minutes | **About 2.8 GiB,** by an estimate that was fitted to a smaller region |
| An iteration costs 1.2 times its traversals and searches | Not measured at full size |

## A year on 600 machines

| target | measured |
|---|---|
| At most 3 machines share copies with one; `--copies` after reboots; a drain within 25 s | [Met](../docs/evidence/performance.md#kept-runs), on 8 to 30 agents. Twenty machines at a time, under a ranking, used all of the 25 s |
| The time on one copy depends only on bytes | **10 s** with 3,000 kept runs, from 20. It still grows with the runs |
| A tiny run takes 0.15 s on 60 agents and on 150 | 0.154 s, and **0.79 s** |
| A loss among 600 is noticed as among 100 | In the simulator, 0.5 s for a machine at work, and **4.9 s for the coordinator** |
| An urgent run takes machines within seconds | All twenty in 0.9 s |
| Kept runs stay within `--memory` | **Open** |

## A funding decision, and demand that responds

| target | measured |
|---|---|
| A newcomer goes from a region's files to an appraisal | Done on Honolulu, at a third of its demand, and the ratios were reproduced by hand. A ranking that met its deadline had to be made again |
| Roanoke's counts: 68% fitted, and 66% held out | **[67% and 65%](calibration.md#the-present-figures)** |
| Chicago Sketch's error halves in nine trials of ten | **Seven** |
| Elastic trips within 2%, and surplus within 5% | [1% and 3%](responding-demand.md) |
| Surplus within 10% of the rule of a half | 0.7% on Anaheim. Roanoke's 9% is of an effect within its noise |
| An iteration that responds costs at most twice as much | 1.3 times, without departure times |
| Departure times within 1% | **2.5%, so they were left out** |

## Tests

| target | measured |
|---|---|
| All tests in 15 minutes from a warm build | **21 minutes,** beside other work |
| Every open bug has a test that is expected to fail | **Nine of 23 have none.** [The list](../README.md#known-issues) says which |
| One cluster rig in Python, and one in Rust | **Not done** |
