# Every trip counts in the gap

The allowances described here have since [been deleted](settling.md).

The gap left out each trip whose better route was in sight at a fork, or near a closure's edge. So any error in a fork's clock gave a wrong study with a gap of 0. Five were found.
**Nothing that chooses routes may be exempt from the gap.**

The exemption had a reason: means over five minutes blur an incident's edges, and show gaps that no driver could claim. These are the 300 cases of `forks.py --first 60001`, with mended clocks. In each row all had the right hours.

| rule | converged |
|---|---|
| Everyone counts, with no allowance | 284 |
| The same, but close calls at closures are left out | 291 |
| Everyone counts. A close call gets the benefit of the doubt, and a route in sight 1% | 299 |

An allowance of 15 s was tried first. It was dropped because it is a quarter of a one-minute trip. The false gaps of the second row were 1.0% to 1.3%, so 1% is enough, and it can hide no more than that on any trip.
It was chosen on these same cases. Steady hours no longer excuse a large gap in a comparison either, since a fork that errs does so steadily.

## The oracle

`drawn::true_gaps` draws forks with penalties, trucks, road works, closures, signals and trips along the way, at full size, a third and a tenth. It drives the day again with one driver on each other route.

Of the first 60, 52 converged. 13 of those had true gaps of over 2%, 7 of over 5%, and the worst 22%. **All 13 have a signal plan on one of the ways,** and all 7 are of the smaller sizes.
Routes and forks counted a mean wait there, whereas the oracle's driver meets the real phase. [Routes now meet it too](turn-by-turn.md).

With those plans left out, 50 of 60 converged, and none of them had a true gap of over 2%. The other ten stayed at gaps of 1.0% to 3.1%, although six had true gaps of under 1%.
That is the price of counting everyone. The test first asked for nine in ten to converge, which was a guess, and now asks for eight.

Near ties (171 of 200 converged) and tangles (41 of 60) are as they were.

## What the first form of this broke

The allowances were first folded into `own_ms` and `best_ms`, so `benchmarks/check-gap.py` could no longer find those from the study's files. They are now a column of their own, `doubt_ms`, which the script bounds trip by trip.

A town with one bridge lost its verdict on a second. Its base has gaps of 11% to 34% from one iteration to the next, and 1,329 to 1,337 hours in all of them: routes decide only who is first in the queue.
Steady hours cannot be the excuse, and nor can an effect that dwarfs the gap, since a stuck fork has both. What sets the town apart is that its gap moves widely and its hours do not follow.
So the gap is weighed by that response, where the iterations show it. The interval still allows for all the hours that drivers could save: 1,232 ± 235.
