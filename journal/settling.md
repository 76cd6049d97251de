# When may a study stop?

**Problem.** A study stopped at the first gap under 1% whose hours had moved by under 1% in one iteration. Sioux Falls at half its demand so converged at 41,090 hours, and had 44,327 after 213 iterations.
Other studies had steady hours, and ran to their limit because the gap would not fall. To help those, the gap [forgave](honest-gap.md) close calls at closures, routes in sight at forks, and luck at the lights.
One busy grid then read 0.97% for 1.55%. One number was doing two jobs.

## What a separate simulator showed

A trial outside the project had the same queues and other rules of choice. Near ties that had not settled had a median gap of 0.3%, and grids whose hours were steady to 0.2% had gaps of 4.5%.
It judged by the hours alone, at 10, 20, 40 and 80 iterations. Of 256 drawn networks 204 settled, and none of those then drifted by over 1.4%. The same test passed 29 of 31 of this program's unconverged studies.
To delete choice at forks settled no more cases, and would cost two to four times as much. So choice stays as it is, and only the stopping rule changed.

## The margin

We recorded 183 drawn forks, near ties, tangles and grids for 80 or 120 iterations, and worked each rule out from those records, with a limit of a quarter as many.
The window is the iterations from *n* / 2 on. A miss is a study whose hours after 4 *n* iterations lay outside its margin.

| margin | misses | mean iterations | reached the limit |
|---|---|---|---|
| Twice the window's range, and 0.2% | 1 | 9.4 | 25 |
| Its range, the slope over one doubling, and 0.2% | 3 | 8.8 | 21 |
| Twice that slope, the range about the line, and 0.2% | 1 | 8.8 | 21 |
| **Twice that slope, three deviations about the line, and 0.2%** | 0 | 9.1 | 21 |

- We built the first row first. But a range grows with the number of iterations, so a small grid whose hours swing by 0.5% was never level.
- With no floor of 0.2%, the first row missed 10 of 179, mostly hours that stood still and then crept.
- A window that starts one iteration later lets a plain fork stop after three iterations and not four, but missed 9 of 179. Rounding *n* / 2 up missed 3.
- The trial reported the mean of the later half. We kept the last loading's hours, since `final/`, the skims and the routes are that loading's, and a mean lags behind a drift.
- The trial looked only at 10, 20 and 40. Looking after every iteration gives chance more tries at a small margin, but lets an empty network stop after two, and Chicago Sketch after six.

**That rule then missed on Sioux Falls at 0.6 of its demand.** Its hours stood still from about iteration 30 to 50, and the margin dipped under 2% at 46. It converged at 92,936 ± 1,855, and went on to 95,465.
So the margin is now the widest of the last eighth of the iterations. It then misses after no number of iterations up to 46 on that course, and changes nothing under eight. On the 183 records it misses 1, in 9.5 iterations, and 25 reach the limit.
Three doublings in place of two also kept that study from converging, but would have widened every margin by half.

Of the first 200 fresh draws, from `--first 40000`, four missed. All were grids, whose hours rose by 2.1% to 3.5% against margins of 1.3% to 1.6%. [The evidence](../docs/evidence/settling.md) has a second 200.

**One settled grid in fourteen still missed,** so we recorded 107 that settle, 71 tangles and 72 forks and near ties, and worked further rules out from them. Among them were grids that had missed before.

| the stated margin | grids that missed, of 107 | their median margin |
|---|---|---|
| As it was | 8 | 1.16% |
| **And the hours that drivers could still save** | 2 | 1.35% |
| And twice those | 2 | 1.46% |

Most misses had stopped within ten iterations, on hours that then crept by about the gap. The same term covers the lit fork below, whose steady hours are 3% too high. It is added only to the margin that is stated, so no study stops later, and no digest changes.
To ask for level hours by it too would have kept every study with a stalled gap of 2% from settling.

The two that remain are of another kind. Their hours stand for ten iterations or more at a small gap, and then both rise together: one from 201 hours at 0.07% to 206 at 2.2%. So the further iterations are the worse ones, and their own margin covers the first figure. The rule for switching is the suspect, and was left alone.

A gap has stalled if a doubling takes under a fifth off it. We did not ask whether it would reach the goal in time, since a smaller goal would then stop a study sooner.

## The tests that went

| test | what became of it |
|---|---|
| The hours changed by more than the goal | The margin replaces it |
| Newly blocked forks; untried switches at full exits | Deleted, with the admission's `at_stake_ms`. The next iteration shows both in the hours. Without them, no miss was added in 179 records. Other traffic can no longer dilute the first, since the margin is in hours |
| A comparison's weighing of a gap by how the hours follow it | Deleted. A gap that swung in one place could excuse one that was stuck in another. Now a large gap is always stated |
| Avoidable queues | **Kept,** since such a queue stands still, and no margin can see it. But it now only keeps a study from being called converged |

That last test held up about a quarter of the tangles for good. To see whether it was right, `true_gap SCENARIO END SWEEPS` lets every driver in turn take the route that is really fastest.

| case | avoidable queues | gap | true gap | the study's hours | after a sweep |
|---|---|---|---|---|---|
| Tangle 101 | 2.7% | 0.16% | 0.05% | 502.1 | 502.0 |
| Tangle 102 | 3.8% | 0.25% | 0.15% | 352.9 | 352.7 |
| Tangle 111 | 31% | 1.98% | 1.74% | 805.2 | 801.2 |
| Tangle 3004 | 20% | 2.39% | 2.64% | 794.2 | 795.0 |
| The lit fork with short ways | | 2.56% | 2.07% | 526.8 | **511.3** |

So those four were false alarms, and such a study now levels off with a warning. The lit fork is steady and 3% too high, which is about its stated gap.

## Nested forks: 218 hours or 196?

A lead said that `211d5a8e` and `9ef12375` differed so much on nested forks with a side street at the first signal. Its network was not kept, so we drew 64 such. In three, `211d5a8e` was 7% to 8% higher, and we swept two of those.

| `9ef12375` | `211d5a8e` | the oracle, from either's routes | with a margin |
|---|---|---|---|
| 196.8 | 212.0, converged | 199.5 | 203.6 ± 10.8, not converged |
| 93.2 | 99.6, converged | 93.5 to 93.7 | 94.1 ± 1.8, converged |

So the higher figure was wrong: it had stopped too soon. In the other draws `9ef12375` was often the worse, with true gaps of up to 16% where it said 0%.
Under the first row's margin no true gap of the 64 was over 1.4%, against 4.2% for `211d5a8e`. They took about four times the iterations.

## What stays

- **Desks in a sample still pass up luck at the lights.** That is a rule of switching, and the gap counts what they pass up. Without it, a half sample of a busy grid ended at a gap of about 1.8% for 2.4%, and one of an overloaded grid at 5.2% for 4.2%. Neither wins, and several desks were not tried.
- **Means over five minutes show a gap at a closure's edge** that no driver could claim. Such a study has the right hours, and now levels off after ten iterations where it converged after three.
- **Earlier releases' runs cannot be made again,** since no code forgives any more. The chain's `METHOD` went up, so `verify` takes them as given. A run that such a release left half done is begun anew.
- **Not everything settles.** A grid of four by four with arrows, given a quarter hour's trips in five minutes, still had a margin of 5.5% after 60 iterations, and said so.

## A comparison's gap, after annealing

A town whose only bridge is jammed levels off at a gap of 5.3%, yet a second bridge got no verdict by default, where `211d5a8e` gave one. Annealing raises the base's gap to 20% for
the first twenty iterations. Iterations 21 to 40 then average 8.7% and 41 to 80 average 5.9%, so the gap seemed to be falling still.

- To judge the later half alone would call it stalled at 40 iterations, which is false.
- The study has already shown where the gap stalls. So a case has stalled too once its gap is back there, within the same fifth. That was built, and needs no new threshold.

The first attempt seemed to fail, since the pages' fixture cut its study short at ten iterations, with a gap of 18%. Such a study shows nothing, and its comparison still needs 160 iterations.

## The time left

It carried the trends of the gap and of the margin on to their goals. So it foretold all 60 iterations whenever the gap paused, though a gap that has stalled ends a study too, and whenever the first iterations made the margin wide.
We recorded 95 drawn studies, and set each iteration's estimate against what was really left. The rule was then tried on 34 more.

| studies that were ever out by over ten times | of 95 | of the 34 |
|---|---|---|
| As it was | 60 | 19 |
| The gap stalls by one and a half times the iterations so far, or by ten | 50 | |
| And the margin foretells no more than twice as many, or ten | 9 | |
| **Or three times** | 1 | 1 |

To blame the gap alone was a wrong guess. The median error stayed at 1.3 to 1.7 times, and one study that looked all but done went on for 40 times as long as foretold. A least estimate of an eighth or a quarter of the iterations so far changed nothing.
On the way out of gridlock the estimate now counts the levels of storage that are left.
