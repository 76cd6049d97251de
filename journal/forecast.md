# A large step, and a forecast that admits it

## The problem

[The saving rule](switching-rule.md) needs a small step only because each driver ignores the others who switch. A gap of 1% took 19 iterations on Anaheim, 32 on Winnipeg and 33 on Chicago Sketch.
A large step alone fails: Anaheim's gaps at a step of 5 were 25%, 71%, 56% and 87%, and one step of 4 locked the main job's city up, with 2.0 million trips unfinished.

## The choice

Trips are heard in rounds. After each, the change in every link's inflow goes through a point queue, and is added to the loading's times.
A link that is held up from beyond gets the headway that it achieved; without that, Anaheim stays at 17%.

The searches are spread over the origins, and a zone's trips in one bin share a tree once their own searches prove dearer. The hearing cannot be spread so: it is one LP, a desk,
which keeps its forecast as a memo of its inputs and not as state. A large study has up to eight, each of which takes its share of the trips to stand for all.
Links as LPs were considered. They need four events for each link of each proposal, and could not search on the forecast, which Winnipeg needs:

| iterations to 1% | Anaheim | Winnipeg |
|---|---|---|
| The forecast only accepts or refuses | 7 | Gap 1.7% after 12 |
| It also moves those who stay to the bins that they will reach (prototype) | 7 | 1.5% after 9 |
| It searches, and moves nobody who stays (prototype) | | 2.0% after 9 |
| **Both** | 5 | 6 |

A desk's searches may look at 8 links for each that its trips drive. 30 gained nothing on either network.

| failed trial | result |
|---|---|
| Both, on a sample | Kelheim at 1% was at a gap of 1.3% after 40 iterations. With vetoes alone it converges in 5 |
| A sample's vehicles allow for their own size from the start; or never | Kelheim was no better; a town at 20% stayed between 2% and 4% |
| A gain of 2.5 | Sioux Falls at half its demand took 20 iterations for 11 |
| Rounds by bin of departure, or 512 of them | Neither helped Winnipeg, or a town whose drivers jump each other's queues for its only bridge |
| 8 rounds (this and the rest are the prototype's) | Anaheim 10 for 5 |
| Rounds in order of departure | Anaheim 7 for 6 |
| Bins of 60 or 100 s | No change |
| A gain that each link learns; one that rises when progress stops | Anaheim wandered near 1.4%; it diverged to 12% |
| Three sweeps for each loading; a gain of 1 with a step of 20 | Chicago Sketch stuck at 4.3%; at 10% |
| Inflated bounds in the search | 26% less time, and a gap of 1.7% for 0.65% |
| No floor for the step | It collapsed, and an effect of 763 hours stopped at 813 |
