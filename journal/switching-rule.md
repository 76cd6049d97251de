# Who switches routes

**Problem.** With fixed routes, Tidewarp could not judge a project. A closure multiplied delay by 2.6, because nobody diverted,
and a lane added at the worst bottleneck raised it by 18%. The cure is to iterate, but if every driver takes yesterday's fastest
route, the jams only move. So only some may switch, and the rule that chooses them decides how many loadings a study takes.

All times here are rough: one run each, on one core of a machine that others were using.

## The two rules

- **MSA**, the method of successive averages: every trip switches with the chance `1 / (iteration + 1)`.
- **The saving rule**: a trip switches with the chance `step × saving / present time`. Those who would gain most go first,
  and the moves die down as the gap does.

The gap in percent after 10, 20 and 30 iterations, from `assign --gap 0 --iterations 30 --rule RULE`:

| network | at first | MSA | saving | first under 1%: MSA, saving |
|---|---|---|---|---|
| Anaheim | 26 | 4.0, 1.8, 1.2 | 1.9, 0.76, 0.49 | not in 30; 17 |
| Chicago Sketch | 26 | 15, 6.4, 4.3 | 6.7, 2.0, 1.1 | not in 30; 33 |
| Lima, three times its demand | 85 | 2.9, 1.5, 1.0 | 3.3, 1.0, 0.58 | 29; 19 |
| `small.toml` | 33 | 1.5, 0.73, 0.54 | 3.5, 0.82, 0.40 | 15; 18 |
| Berlin, `--sample 0.1` | 50 | 5.5, 3.6, 2.9 | about 7.6, 3.4, 2.5 | neither in 30; saving has 1.84 after 60 |

**Choice.** The saving rule. MSA wins the first iterations where the starting routes are poor and congestion is light, as in the
synthetic city. But its first move, of half the trips, took Chicago from 26% to 71%, and it never made that up. It stays as
`--rule msa`, since planners know it.

## The step

It starts at 0.35, grows by a fifth when the gap falls, and shrinks by two fifths when the gap rises by over 2%.

| greatest step | Anaheim under 1% | Chicago | Berlin after 40 | MATSim's equil after 60 |
|---|---|---|---|---|
| 1 | 17 | 1.0 after 32 | 2.4 | 4.3, stuck |
| 1.5 | 15 | relapses from 5.6 to 11.5; 1.5 after 30 | 2.3 | 0.23 |
| 2 | 17 | 1.7 after 22, unsteady | 2.3 | 0.17 |
| 4 | relapses from 1.8 to 21 | relapses from 8 to 27 | relapses from 9 to 24 | 0.44 |
| **1.5, and 1 after an overshoot of a tenth** | 17 | 0.98 after 33 | 1.84 after 60 | 0.71 after 46 |

The rows also differ a little in the first step and in the rates of change, and the last had other draws of the departures.
Sparse traffic wants a step over 1, since a few switches then change little. Heavy traffic cannot bear it. Nothing in the scenario
tells the two apart, so the study finds out by overshooting once. That costs Chicago about three iterations.

The count moves with the draws: on a later import, Anaheim took 16, 17, 17 and 19 iterations under four seeds. Five gentler or bolder
variants took 15 to 18. The best (a first step of 0.5, at most 1.25, and smaller cuts) left Chicago at 33 and needed 56 iterations
instead of 44 to bring equil under 2%, so the rule stayed as it was.

**A wrong guess** was that finer bins would help, since queues change within five minutes. With bins of two minutes, Berlin
stood at 3.8% after 40 iterations instead of 2.4%, and Anaheim at 1.1% after 20 instead of 0.87%. Fewer vehicles in a bin
mean more noise to chase. On equil the gap fell to 0.01% while the times really driven were 3.8% off, which is worse than a large gap.

## Gridlock

In gridlock every route is slow, so the times show no way out, and **the gap can be small**. Sioux Falls loaded in one hour had a gap
of 1.03% with four trips in five unfinished. So a locked loading never counts as converged, whatever its gap. Unfinished
trips were at first the only sign of it that was heeded. But given 29 hours, forced releases let every trip of Sioux Falls finish, at a gap
of 4.4% and 16 hours a trip. So many forced releases are now enough.

Longer links let queues stand without blocking each other. `small.toml` with twice its trips, which locks up at once:

| extra storage | result |
|---|---|
| None | Still at a gap of 101% after four iterations. An earlier trial stayed there |
| 32 times, halved every fourth iteration | 0.97% at twice the storage, then 83% at the true one. 4.9% after 59, unsteady |
| **8, 4, 2.5, 1.8, 1.45, 1.25, 1.1 times, each until the gap is under 5%** | One relapse, to about 23%. From the 34th iteration on between 1.1% and 3.4%, with every trip finished |

The last halving was the whole trouble, so the steps get smaller towards the end. It does not cure everything. Sioux Falls over
two hours settles at 58,000 vehicle-hours with 1.8 times the storage, and at ten times that with the true one. An earlier trial
without extra storage did better there (4.6% after 40), but kept relapsing too. Both end in a report of gridlock.

## Against UXsim

`benchmarks/uxsim/compare.py` gives UXsim 1.15.1 the network and demand of a study, and its routes for nothing. On Anaheim it took
3.3 s an iteration with platoons of 5, and stood between 2.4% and 3.5% from the 30th iteration to the 60th, after 197 s. Tidewarp was
under 1% after 17 iterations and 16 s. The two queue models differ (mean trips of 19.9 and 18.6 minutes), and UXsim was not tuned: an
earlier set-up of it reached 1% after about 200 s. Chicago Sketch took Tidewarp 33 iterations, 158 s and 300 MiB.
