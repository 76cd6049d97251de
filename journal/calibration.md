# Calibrating a demand to counts

## The problem

Counts could be checked, and nothing could be done about them. There are far fewer counts than pairs of zones, so fitting them is easy. The aim is a demand that also
fits counts that were not used: with a known demand spoiled by 30%, their error should halve, and 85% of counts should have a GEH under 5.

## The method

A cell's change is the sum of nine causes, each with a prior: the whole demand, its class, its period, two districts, their pair, two zones and their pair. A count then moves the causes that
many cells share, and so corrects roads that have no count. The sum is squashed to stay within the bound. Trip lengths are further targets. The cost is minimised by
L-BFGS, which is written here in forty lines because it must give the same bits on every machine, for `verify`.

Routes give only the slope. Each round's own loading gives the level, so errors in which trip passes which count do not accumulate.

## The first trials

Each cell is the %RMSE of the held-out counts, before and after. The demand is spoiled as a whole, up or down, or by +30% or -30% for each origin, destination or pair.
The town has true counts on every link, of which 30 are held out, and its bridges jam. Anaheim has 0.8 times its demand and 300 counts, 62 held out.

| The town | up | down | origins | destinations |
|---|---|---|---|---|
| Each round starts from the last one's routes | 57 to 30.5 | 40 to 4.2 | 28 to 24.9 | 43 to 37.1 |
| **From the import's routes, if over 3% of the trips change** | 57 to 2.5 | 40 to 4.2 | 28 to 1.7 | 43 to 1.9 |
| The same, always | 57 to 3.4 | 40 to 4.3 | 28 to 2.3 | 43 to 1.6 |
| As chosen, with small counts trusted no more than the mean one | 57 to 1.2 | 40 to 4.4 | 28 to 2.1 | 43 to 1.9 |

**The wrong guess was that a warm start is harmless.** Too much demand sends drivers down side streets to jump the queue for a bridge. Once the queue is gone those routes cost a few
seconds, so the gap is under 1% and nobody gives them up. Their counts of zero then pull the demand down further: one trial ended at 3,711 trips for a true 4,466. We first blamed the
weight of small counts. Changing that helped here and hurt with departures spread evenly (7.3 to 11.8 for origins), so it was left.

| As chosen | up | down | origins | destinations | pairs |
|---|---|---|---|---|---|
| Anaheim | 38 to 6.2 | 40 to 2.7 | 30 to 5.5 | 31 to 5.1 | 12 to 8.5 |
| Its held-out counts with a GEH under 5 | 89% | 97% | 90% | 92% | 84% |
| Anaheim with old routes, four rounds and looser lengths | 38 to 6.7 | 40 to 4.4 | 30 to 5.3 | 31 to 7.1 | 12 to 9.2 |
| **Chicago Sketch,** in two hours, with 600 counts | 42 to 19.8 | 40 to 7.0 | 21 to 13.2 | 24 to 22.0 | 6 to 12.5 |
| Its held-out counts with a GEH under 5 | 80% | 95% | 80% | 70% | 78% |

**Chicago Sketch misses the aim, and its last column gets worse.** It was tried only after the method was fixed. Its true demand, taken to a gap of 0.15%, misses its own counts by 4.1%,
so some of what is fitted is the routes' noise. Allowing a count 10% of doubt in place of 3% gives 19.8, 12.1, 22.3 and 10.0 for up, origins, destinations and pairs, and was not kept, since that is
tuning on the test. For up and destinations even the fitted counts stay 14% out. An untested guess is that the import's routes, which were found for too much demand, survive a gap of 1%.

The priors were set on the town and Anaheim. The mean length moved by under 1.5% in their trials. Errors of single pairs cannot be found from 240 counts, so that column does not halve.
There is also a floor: Anaheim's true demand, taken to a gap of 0.2% in place of 1%, misses its own counts by 3.8%.

Holding each tenth of the trips by length to 0.2% of all trips was too tight: on two roads of equal length it forbade moving trucks against cars. It is now 2%, and the mean length 0.7%.

## Why Chicago Sketch stalled

The guess about routes was the smaller of two causes. Each was measured by itself.

**Old routes survive a study.** The true demand, put on the routes of each spoiled study, missed the true volumes by 3.2% (pairs), 6.6% (origins), 7.6% (destinations) and 17.6% (down), all at gaps under 0.4%.
So each round now routes its trips as an import would. That also ended the choice between warm and cold starts.

**The priors were fixed.** With 387 origins, as many destinations and 480 counts, a fit that may move both meets the counts for the wrong reasons. In a linear model on the true routes, the held-out %RMSE was:

| | origins | destinations | pairs |
|---|---|---|---|
| Before | 25 | 32 | 9.0 |
| Fixed priors | 18 | 9.5 | 10.4 |
| Fixed priors, with the counts' scatter learnt | 16 | 12.5 | 13.7 |
| **All learnt from the counts,** by MacKay's updates, and held lightly to the first guesses | 7.9 | 9.1 | |
| The same, with one count in 20 halved or doubled | 17 | 14 | |
| **That, with a scatter of its own for each count** | 9.9 | 7.1 | |

Without that hold the updates reached 1.6 for both kinds of zone and 6.1 for pairs, and then overflowed in one. They must begin by distrusting the counts, or single pairs are bent to a broken one before it stands out.

`benchmarks/calibration.py` makes whole trials, with 600 counts of which a fifth are held out. The second draw was not used in the design, and its counts come from a gap of 0.15%, where calibration stops at 1%.
The first was made before each count had its own scatter.

| Held out | up | down | origins | destinations | pairs |
|---|---|---|---|---|---|
| First draw: %RMSE | 46 to 1.2 | 46 to 0.7 | 29 to 8.8 | 25 to 3.5 | **11.5 to 7.1** |
| GEH under 5 | 100% | 100% | 89% | 98% | 90% |
| Second draw: %RMSE | 53 to 3.4 | 51 to 2.9 | 23 to 7.9 | **27 to 14.8** | **9.2 to 7.8** |
| GEH under 5 | 98% | 97% | 90% | 93% | 91% |

Those in bold do not halve. These trials flatter the method, since their truth has our own routes. Against the network's published static volumes, the true demand went from 23.5 to 24.1,
and four fifths of it from 33.5 to 24.6.

## Another look at the trials that did not halve

After [the changes to how counts are trusted](recovering-a-demand.md), two of the second draw's trials were made again. Destinations went from 25.1 to 7.8, and pairs from 8.7 to 7.4.
Studies had changed too, so the gain cannot be put down to calibration alone.

For pairs, the first round's linear problem was then solved with each of its 485 counts left out in turn. A prior that was told the true kind of error took 9.5 to 8.2, and so did the best
of 72 mixtures of priors. So no tuning of the priors will halve that error: a few hundred counts say too little of single pairs.

## A real region

On Roanoke, Virginia, with 504 field counts and a made-up demand, a round took the share of fitted counts with a GEH under 5 from 50% to 49%. The aim was 68%, and 66% of those held out, in equilibrium.

**The counts were taken for noise.** The learnt scatter was twelve times a sound count's, and the mean cell moved by 5%. These fits are on the study's fixed routes, in a copy of the solver in Python.

| On fixed routes | fitted | held out | its %RMSE |
|---|---|---|---|
| Before | 50% | 60% | 31.7 |
| As it was | 50% | 60% | 30.3 |
| With no cap on the doubts, or with far counts trusted | 50% | 60% to 61% | 30.3 to 30.5 |
| With a cause for each cell, whose doubt is learnt from a high start | 55% | 65% | 28.8 |
| Plain least squares within the bounds | 72% | 73% | 23.9 |
| A cause for each cell, at a freedom of 0.3 | 66% | 69% | 25.6 |
| **At 1** | 75% | 70% | 23.9 |
| At 3, with three quarters of the trips at the bound | 77% | 72% | 23.7 |

The wrong guess was that the likelihood would find this freedom if it were offered. It knows nothing of the bounds, which are what keep a free fit sound. But no fixed freedom will do: on Chicago Sketch with wrong origins, a freedom of 1
took the held-out share from 83% to 69%. So each round tries the freedoms on fitted roads that are left out in turn, and takes one only if it clearly gains.

**The routes take a quarter back.** In equilibrium the counts moved 0.72 to 0.85 as far as on fixed routes, since roads that are emptied draw other trips.

| In equilibrium, fitted and held out | round 1 | round 2 | round 3 | the sum of the fitted counts |
|---|---|---|---|---|
| Free cells | 68%, 63% | **70%, 56%** | 69%, 58% | 7% low |
| **And the total of the counts held** | **66%, 66%** | 67%, 63% | No better | 3% low |

The rounds in bold were chosen, by the fitted counts alone. The %RMSE of the second went from 38.7 to 28.1, and from 31.7 to 27.1 held out. **So the aim for the fitted counts is missed by two points.**
The other is met, but 101 counts tell a share only to within five points, and we had seen them when we added the total. Five folds of the fitted counts went from 50% to 55% on fixed routes, and to 56% without the total.
It was kept because a fit that eases off far counts came out 7% low, and took 5% off a demand that was already too small. The free fit moves the mean cell by a third, and 28% of the trips are at the bound.

To weigh the counts by chance alone, with no share of each allowed, gained a point on Roanoke's fixed routes and lost one of %RMSE on Chicago's. It is in `d6758469`, and was never tried in equilibrium.

### Starting from the last routes

A round's routes go into its scenario, so that `assign` still gives the reported fit. The first round tries an import's routes, for [the reason above](#why-chicago-sketch-stalled), and gives them up if they lock up.

| | first gap | iterations |
|---|---|---|
| Chicago Sketch, from an import's routes | 9% | 6 |
| The next round, from the last routes | 1.2% | 4 |
| Roanoke, from an import's routes | 570% to 720% | 11, in its study |
| From the last routes | 2%, 39%, or 230% to 500% | 4 to 10 |

Roanoke still locked up in four such starts of six, and in both of [the latest run](#the-present-figures). **Our guess was wrong** that this is because a first loading has no choice at forks, and draws its departures again.

| Roanoke's first loading, on the study's routes | gap |
|---|---|
| The study's trips | 0.7% |
| With other departures | 1.8% |
| A round with `--max-change 1%` | 0.7% |
| The first round, with the usual 50% | 554% |
| The second, on the first's routes | 353% |

So routes are carried over soundly, and it is the change of demand that overloads them. Replanning cures that in two iterations at most, and the rounds took 11 and 9, where the study took 11.
To begin with more storage was not tried. The way back to the true storage takes more iterations than the gridlock does, and `assign` would no longer give the reported fit.

### Chicago Sketch again

A third draw, with 600 counts. Each figure is the held-out %RMSE. No round freed its cells.

| up | origins | destinations | pairs |
|---|---|---|---|
| 53.2 to 2.2 | 23.2 to 8.5 | 29.6 to 7.2 | **8.4 to 8.0** |

The first and third were made before the total was held. Errors of single pairs still do not halve, and are two trials in ten, so nine in ten is out of reach. The other six trials were not made.

All these runs stopped each fit at 300 steps, and went on for two poor rounds. With the total held, 300 left a small test at nearly three times its error, so the last fit of a round now has 1,500. One poor round now ends the work.

With `--deadline` at 6, 12, 20 and 30 s on Chicago Sketch, the command ended 0.4 to 1.8 s early.

## The present figures

These have both of those changes. Each is one run, with `--sequential`.

On Roanoke, at `5bfc0b4b`, two rounds took 510 core-seconds after a study of 450. **Both aims are missed by a point,** which is about four of the fitted counts and one of the others.

| | GEH under 5, fitted | held out | %RMSE, fitted | held out |
|---|---|---|---|---|
| Before | 50% | 60% | 38.7 | 31.7 |
| Round 1 | 66% | 66% | 28.5 | 27.4 |
| **Round 2,** which was chosen | 67% | 65% | 28.7 | 28.0 |

On Chicago Sketch, `benchmarks/calibration.py` made two new draws with `--period 07:00-09:00 --length-unit miles --time-unit minutes`, against one true study at a gap of 1%. Each figure is the held-out %RMSE.

| `--draw` | up | down | origins | destinations | pairs |
|---|---|---|---|---|---|
| 41, at `5bfc0b4b` | 44.6 to 3.1 | 49.7 to 0.7 | 22.0 to 10.5 | **31.2 to 17.1** | **6.5 to 5.7** |
| 42 | 39.7 to 2.1 | 45.3 to 1.9 | 22.2 to 7.2 | 25.1 to 6.7 | **8.0 to 7.6** |

**Seven of the ten halve, where the aim was nine.** Those in bold do not. None got worse, and none took more than three rounds.

Between the two draws, a count for the whole run came to be judged on its hourly rate, as a validation judges it. Until then a calibration took it for one hour's, so the town's counts were 45% good by one command and 73% by the other.
Every share of Chicago Sketch's in the earlier sections is therefore by the stricter measure. Roanoke's counts have times, and are not touched.
