# Checking an import against itself

**Problem.** Public networks, imported as a new user would, exited with 0 and gave wrong results. Capacities of 1 made
the mean trip take 430 hours. Times that were not minutes gave 2 km/h. Miles were read as kilometres, and routes ran
through centroids. The order of a table's rows moved total delay by -5% to +10%, while the seed moved nothing. And a run
in gridlock said "Finished" with a quarter of its trips arrived. Each case was first written as a test that failed.

Some of what follows was later tightened: see [import-guesses.md](import-guesses.md).

## What the public files are like

We read the beginnings of published files before choosing any rule. None of those below was at hand in full, so the
last column is what the rules are meant to do. It was tried only on small imitations of each oddity.

| Network | What is odd | What the import should do |
|---|---|---|
| Eastern Massachusetts | Miles and hours, and no header says so | Repairs |
| Birmingham | Kilometres and hours | Repairs |
| Berlin (TNTP) | Metres; minutes give 1.6 km/h and seconds about 95, on streets 100 m long | Refuses, with `--time-unit` |
| Munich | The column of times holds speed over length | Makes times from the speeds |
| Braess | Not meant to be roads | Refuses, with `--accept` |
| Tucson (DTALite) | Miles only by `settings.yml`; `facility_type` is empty, and `link_type_name` is not | Repairs |
| West Jordan (DTALite) | Metres and km/h beside columns in miles and mph; connectors only by `name` | Repairs |
| GMNS Plus | One lane of 49,500 an hour; connectors with no speed; centroids only by their numbers | Repairs |

## Units: elimination, strongest evidence first

The old code had a chain of defaults for each format, and one patch for Lima. We thought of scoring every pair of units
on all the evidence, but a score cannot say *why*, and the note must. So the import starts with every pair, and each
piece of evidence strikes some out, unless it would strike out all. The note names the one that left a single unit.

The coordinates of real places outrank what the files state: Lima's own `config.csv` is wrong. A flat map of unknown
kind does not, since it may be a drawing, so there a conflict is refused. A map counts only if the middle half of the
links agree within a factor of 1.5. That silences Sioux Falls and, to our surprise, Anaheim.

To test it on real figures we rewrote Lima, Anaheim and Chicago Sketch in 23 other ways: other units, with and without
coordinates and headers, folded or whole-link capacities, and a day's demand. The first version got six wrong, which the
small tests had not shown:

- Two copies of Lima, in metres with mph and in feet on a flat map, imported with times 1.6 and 5.3 times too long. We
  had guessed that mph would show as limits ending in 5, but Lima's speeds are modelled: 37, 39, 27. Now metres with
  speeds that are neither high nor round are refused.
- Four copies of Anaheim in hours or seconds were refused needlessly. We had barred feet, because Berlin's metres pass
  for feet and seconds at 27 km/h. Now they are barred only where the median link would be under 700 feet.

Now 17 import with the original's total length and time, and 6 are refused with the right option.

## Capacities of 1

Such files hold `B / capacity^power` as B, and nothing says what the B was, so the capacity is a choice. The usual 0.15
gives the volume at which a link is 15% slower. We take the volume at which its time doubles, since a queue treats
capacity as a wall, and a static model goes well past the first. Routing uses the same curve either way. On Anaheim, folded:

| Capacity | Mean trip |
|---|---|
| Where the time is 15% longer (the original file) | 22.2 min |
| Where the time doubles | 12.9 min |
| The published equilibrium | 13.6 min |

So a folded file gives less congestion than the same network written plainly, whose stated capacities are kept.

## Row order and the seed

Nodes, links and pairs are sorted by id before anything is numbered, and volumes are summed as whole billionths. Lima with
all its rows shuffled compiles to the same bytes. The file now holds each pair's period in place of each trip's time, and
a worker draws the times as it builds a tile. Chicago Sketch shrank from 4.3 to 3.1 MB; Lima, with two trips to a pair,
grew by 3%. Three seeds give Anaheim 17,849 to 17,931 hours of delay, a range of 0.5%.

## The end of the run

The old `end` added the worst link's backlog to the last free-flow arrival. Once queues block each other no such formula
holds: it gave Sioux Falls 12:00, when 25% of its trips had arrived. A very late `end` for everyone would squeeze the
morning into a corner of every chart. So the import runs the scenario once and adds a quarter. Sioux Falls gets 36:00,
and Lima 09:00 instead of 10:00. In eight congested cases with four seeds each, no trip was cut off. The price is time:
Chicago Sketch imports in 6.2 s instead of 2.5. The import still does not stretch a period by itself, which would change
the user's question.

## When is it gridlock?

With an `end` that late, every trip finishes, so unfinished trips no longer show gridlock. Forced releases do:

| Run | Forced releases for 100 finished trips | Warned |
|---|---|---|
| Lima, Anaheim, Anaheim x2 | under 0.01 | no |
| Chicago Sketch; Sioux Falls in 90 minutes; `small.toml` | 0.07 to 0.15 | no |
| Lima x3, which clears by 10:15 | 1.6 to 1.9 | no |
| Sioux Falls in an hour, whether cut off at 12:00 or not | 4.2 to 4.7 | yes |
| Lima x4 | 12 to 13 | yes |
| Berlin's 1% sample, where all leave at 08:00 | 262 | yes |

The line is at 2.5. A share of traversals was the first thought, but it makes long routes hide a jam.

We first added a total of unfinished trips to the model. That made `verify` reject every earlier results folder, whose
summary lacks it. The count now comes from the compiled file or the `trips` table, and the totals are as they were.

**Left undone.** A day's table on a network with much room to spare passes the check of demand: Lima x10 does, and gets
only the warning of gridlock. Times in hundredths of an hour pass for minutes.
