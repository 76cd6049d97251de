# Ranking projects, and ending by a deadline

## The problem

A plan has dozens of projects. A shell loop over `compare` iterated the base again for each, gave each the same effort, and left nothing if the morning came first.

## One base

`compare` moved its two cases by the smaller of their steps, so its base depended on its project.

| Option | Why, or why not |
|---|---|
| The smallest step of all cases | A project's figure would depend on what else was ranked, and every iteration would wait for the slowest case. Not built |
| The project follows the base's steps | The base has to go first, which halves what can run at once. Not built |
| **Each case goes by itself** | Chosen. A figure is then the same in `rank` and `compare`, which a test holds it to, and every case and seed is a line of runs that can go anywhere |

The town's bridge saved 53.6 to 60.5 vehicle-hours with joint steps, and 54.5 to 60.4 without. An iteration's halves can no longer be held together across an upgrade, so work that another build began starts again.

## Where runs go

A run on workers loses about half its time to the others, and a ranking has more lines of runs than cores. So on one machine they run sequentially, a core each. Chicago Sketch took 140 MB for each.
On a cluster the queue already deals machines to the runs that wait, so the command only submits 32 at a time.

## Effort

Successive halving finds the best project, but a board wants the whole order and each figure. So nothing is dropped for being poor: a project stops once its place is clear and its figure close, or its margin is too small to matter.
The shares of 20% and 1% are judgement, and were not tuned. On the town, two projects of three stopped at 10 iterations. On Chicago Sketch, three widenings still overlapped after 15 iterations under three seeds, and 1,770 core-seconds.

## Deadlines

A deadline must not change a digest. So it is a `cancel` at a set moment, and `resume` goes on to the answer of an unbroken night. A study is the exception, since it is useless without its last loading and skims.
It lowers its limit of iterations in time, and notes that limit, so that `resume` and `verify` make the same runs.

All cases go a few iterations at a time, or a stop would find one seed finished and the rest not begun. At first a stopped ranking gave its latest figures. Those allow for no ties at forks, so on Chicago Sketch nine minutes
ended in three times "no verdict", one of them for 534 to 721 hours. Every stage now ends with that test, and a stop leaves the last stage's verdicts.

## The record

With agents, the chain's record was written whole after each run. It takes 1.8 KB for a run, and 75 projects of 20 iterations make 23,000, so that would have come to 470 GB.
Runs side by side are now noted once ten times the last save's cost has passed, and their inputs are deleted only after that. No ranking of that size has been run.
