# Validation

## The problem

A modeller who tried Roanoke, Virginia, got three figures, a scatter plot and eight bare link ids from `assign --counts`. There was no table to hand to a reviewer, no sum by road type, and no journey time.
Yet the savings of two widenings were six and eleven times those of a static model. Only queues can explain that, and counts cannot check a queue.

## Where a journey's time comes from

| option | for | against |
|---|---|---|
| The trips that drove the whole route | It is exact | It needs `events`, which has a row for each traversal. Few trips drive all of a long survey route, and on some routes none does |
| The router's times, in `link_times.parquet` | Its bins are five minutes | They are what drivers expect: small delays are dropped, and a signal plan's wait is left out. A validation should not trust the router |
| **`link_stats`** | It is what was driven, every study has it, and counts come from it too | Its bins are 15 minutes by default, and a link's turns are averaged |

Only the last was built. `benchmarks/journey-times.py` sets it against the first, on 500 drawn stretches that at least 20 vehicles drove. This is Roanoke's morning after 10 iterations, with bins of 15 minutes.
A delayed journey takes a quarter longer than on empty roads, or more.

| links, period | journeys | bias | median error | 95th percentile | pass |
|---|---|---|---|---|---|
| 15, an hour | All 500 | -0.4% | 0.2% | 3.7% | 99.8% |
| | 35 delayed | -4.1% | 3.0% | 10.8% | 97.1% |
| 15, a quarter hour | All 500 | +0.2% | 0.3% | 2.7% | 100% |
| | 37 delayed | -0.3% | 2.3% | 9.1% | 100% |
| 40, an hour | All 500 | -0.5% | 0.4% | 5.6% | 100% |
| | 65 delayed | -2.7% | 3.1% | 12.6% | 100% |

The bias over an hour goes with shorter periods. So it is likely to be one of weighting: a survey's runs are spread evenly over the period, while more vehicles enter when the queue is long.

Lima, Ohio, has signal plans, and there the mean over a link's turns shows. For 15 links and an hour the median error was 1.4%, and the 95th percentile 10.8%. For 8 links and half an hour they were 1.0% and 14.2%,
and the 135 delayed journeys among those had a bias of -3.9% and a 95th percentile of 19.4%. A journey [now takes the waits of its own lane group](bugs/journey-waits-as-long-as-its-links-mean-turn.md), and Lima has not been measured again.

## Counts at other hours

At first only counts outside the run were passed over. But Roanoke's import sets `end` to 27:00 for trips that leave by 09:00, so of a whole day's 850,000 counts by quarter hour, 531,000 were set against empty roads.
The limit is now the hours in which trips leave.

That limit was first rounded up to the clock's hour, so a count for 08:00 to 09:00 was set against trips that ended at 08:15. It is now rounded to a quarter, which is about as long as a trip takes to reach a counter.
Journeys and calibrations have the same limit. A calibration used to take any count within the run, and would raise a morning's trips to meet the traffic of the hour after it.

## What an observed time means

Surveys give times for each link, between timing points, from the route's start, or for the whole route in every row. One heading cannot tell them apart, and to add up cumulative times would fail every route in silence.
So a blank joins a link to the next, cumulative times have a heading of their own, and figures that could be either are refused until the heading says which.

## The criteria

No single standard exists. TAG M3.1, FHWA's toolbox of 2004 and the regional targets are all stated, each under its own key, so that an office can take those that it answers to.
The documents themselves could not be opened. TAG's limits on flows, screenlines and journeys, the toolbox's table, the R² of 0.88 and the targets for freeways and collectors were confirmed in others' quotations.
Those for the two kinds of arterial, and TAG's gap, are from working knowledge.

Roanoke, with made-up demand and no calibration, meets 5 of the 12 criteria that its 504 counts can judge: 59.7% of them pass, and the sum is 2.9% low. The sums by type show what the old figures hid,
which is 13.9% too much on freeways and 10.5% too little on minor arterials. `validate` takes 0.6 processor-seconds there.

## Where the figures are kept

They are in `validation.json`, and not in `study.json`. Counts can be put into a finished study and changed, while its record is not written again. The tables are therefore written with the report.

## Other capacities

`compare --capacities` makes one verdict, so a test both ways is three commands. One command for all three would need a chain that holds three scenarios, or one that starts others, for no other answer.
It is refused in a region, since the trips beyond would keep routes that were chosen for the study's capacities.
