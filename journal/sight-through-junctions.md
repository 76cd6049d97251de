# Sight through junctions, and a knife's edge

## The problem

[Choice at forks](choice-at-forks.md) is exact, but a fork's clocks stopped at the next junction. Beyond it drivers had only means over five minutes, which cannot settle a difference of a second or two.
Of 100 forks from `benchmarks/verdicts/near_ties.py`, 15 were over 10% off, and two of those had converged. In one, the admission moved drivers to a way round that was 1.5 s slower, and the fork never brought them back.

## The choice

A way now goes on through junctions until it meets another way of its fork. The fork advances only the clocks of the links that a vehicle's route takes. A junction sends news of each vehicle that joins,
and the fork books it just ahead of its own next one, since it stands for those who will have joined by the time that one gets there.

| on cases 2001 to 2100 | over 10% off | converged | iterations |
|---|---|---|---|
| Before | 15 | 80 | 14.5 |
| Clocks through junctions | 1 | 90 | 8.6 |
| And drivers always choose between ways that meet | 0 | 90 | 8.5 |
| And the gap leaves out what the driver had in sight | 0 | 100 | 2.8 |

| iterations to converge | Anaheim | Winnipeg | Barcelona |
|---|---|---|---|
| Before | 5 | 8 | 5 |
| Through every junction | 9 | 7 | 7 |
| Only where the other roads are quiet | 5 | 7 | 5 |
| **Or where the volume is the same on both sides** | 5 | 7 | 5 |

Where many join, the clocks are guesses, and drivers turned too freely. So a fork sees through such a junction only if it has a fiftieth of all crossings, and can therefore decide the hours. The gap does not trust those links.

## A near tie

Even exact choice leaves a figure that hangs on a second. A long link takes 40 s more just as it first fills, so 30 drivers rightly go round, and that alone is 5.6% of the hours.
So a study now ends as a comparison does, by [tipping its last loading both ways](verdicts.md), and gives a range if that matters. It did so on 64 of 400 near ties, and on 3 of 300 ordinary forks.
A narrow range does not keep a study from converging: one fork whose 136 hours are exact tips to 125 and 158.

**Tipping alone was not enough.** With no sight through junctions, 46 of 300 near ties were over 10% off, and four converged 6% to 22% off with nothing to tip.
