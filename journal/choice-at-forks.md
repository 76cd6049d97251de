# Choice at forks

## The problem

On 200 random forks, the studies of `ca1633c` were over 10% off on 46. A comparison said "saves 414, from 324 to 505" where the truth was about 166.
Six cures had failed ([the last](bugs/study-converges-before-full-ways.md)). The **true gap** below drives the day again for each driver, with that driver alone on another route.

| fork | state | hours | gap | true gap |
|---|---|---|---|---|
| Two narrow ways | First loading | 751 | 0.97% | 1.05% |
| | The end of a study by `ca1633c` | 214 | 0.38% | 1.28% |
| | With choice | 145.8 | 0.03% | 0.000% |
| Three bottlenecks | First loading | 683 | 1.80% | 1.21% |
| | The end of a study by `ca1633c` | 675 | 1.75% | 2.14% |
| | With choice | 247.7 | 0.15% | 0.006% |

- **The gap does not bound the hours.** The queue before a fork is in every route's time, and in nobody's saving. So exact curves, probe vehicles and times by turn cannot help.
- **Charging that queue to a turn is a toll,** and errs both ways. With it one fork ended at 114 hours for 992.
- **Throughput depends on the drivers' order.** The equilibrium's own flows, shuffled within each five minutes, take 184 hours for 146. Independent rolls do not alternate.

## The choice

Equilibrate in order of time, inside the loading: [the reference](../docs/reference/studies.md#choice-at-forks) has the rule. It replaces both the toll and the special rule for incidents, which `ca1633c` has.

- The clocks are cells of the fork's LP, so a rollback costs nothing more.
- News of hold-ups is an event of its own. A field in the credit would have needed links that batch no credits, and so other traffic than a plain run's.
  As it is, the routes as driven give the same traffic with no choice, and the last loading stays an ordinary run.
- An iteration's loading is a second `Network` type, whose vehicles carry 8 bytes more for a detour. Writing the detour into the 87 bits of the route would have refused turns on long routes.
- A turn goes to its origin as an event that is due after the end. It rolls nothing back, and the origin writes it as it closes, so a replanning reads only its own tile's turns.

## What was tried

Tangles are small random networks with two origins, forks in a row and narrow merges, judged by their true gap. These trials had 40 of them, and 60 or 100 forks.
The first five rows are from a prototype on the sequential engine.

| trial | result |
|---|---|
| No toll and no choice | 50 of 100 forks over 10% off |
| [The forecast](forecast.md) alone | 61 of 100 |
| Clocks with no news from beyond | Exact on forks, but 4 tangles ended 23% to 270% too high |
| A margin of 0.5 s before turning | Tangles' median 1.06% for 0.31% |
| Seeing all links live | The same median, and a mean of 0.84% for 1.40% |
| No limit on turns in a row | 200,000 turns among Winnipeg's 65,000 trips |
| One turn in a row, against two | Tangles 0.52% for 0.48% |
| Yesterday's delays at half on the own route, and 1.5 times elsewhere | The same median, but a mean of 3.4% for 1.3% |
| Any way round at any time | Tangles 0.48%. Winnipeg stayed over a gap of 1% for 10 iterations, where it needs 7 with no choice |
| No choice until a way is a quarter full | Winnipeg 7. But 4 of 60 forks over 2% off, and tangles 1.68% |
| Until then, only ways that are wholly in sight | Forks exact, Winnipeg 6, tangles 1.57% |
| A headway's penalty on each link out of sight | Forks exact, Winnipeg 7, tangles 0.88% |
| **Until then, at most a minute out of sight** | Forks exact, Winnipeg 6, tangles 0.40% |

The prototype chose only before short links. But a long full link hides its queue from the gap just as well. With choice whenever any long way was a quarter full,
Chicago Sketch stuck at a gap of 3%. With choice only once the driver's own way was nearly full, it stuck at 2.6%. With none before long ways it took 18 iterations, against 17 with no choice at all.
But then a link of 200 places, whose way round crossed a junction, "converged" at 783 hours for 310, and Winnipeg took 11 iterations. So the line is drawn at 300 places, and a study does not end while its hours still change.

That state was run on 300 fresh forks, of which three were over 2% off. They and the case above showed three more faults:

- One was 49% off. A link's clock left out the wait for a place on the next link, which costs nothing unless the first one shuts meanwhile.
- Two were 3% off, and never blocked. So a fork with two ways to one node now always has choice.
- Only drivers for a short way chose. Every chance peak then took some off it for good, and the gap stayed at 8%.

**Closures needed sharper times.** Drivers now use a link until its last second, and marks five minutes apart charged them with much of the closure. 19 of 100 forks had the exact hours and never converged.
With the closure taken out of the bins' means and added back to the millisecond, 5 were left, whose narrow links' times swing within a bin.
So the gap also leaves out a trip whose driver had both routes in sight, and all converge.

## What is left

Three sets of fresh tangles, of 60, 60 and 120, had median true gaps of 0.40%, 1.07% and 0.53%. That of `ca1633c` was 3.02% on another 60.
Of the 240, 52 did not converge, with gaps of up to 11% among the worst, and said so. A lower floor for the step did not help them. Very long links are among the [known issues](../docs/known-issues.md).
[The evidence](../docs/evidence/verdicts.md) has the figures for fresh forks.
