# Routes are timed turn by turn

Routes saw a link's mean queue and a light's mean wait. So 1,200 drivers queued for an hour at an arrow beside an empty road, and a green wave attracted nobody, both at a gap of 0.
**The router's time for a route is what one more driver would take.**

| option | why not, or why |
|---|---|
| A signed delay for each turn, over the link's mean | The search cannot take a negative step, and a wave that nobody uses leaves no delay to record |
| Real lights, and each lane group's mean queue | The arrow had the right hours, but a false gap of 5.7% and so no verdict. Where each green is just full, the next driver waits a cycle longer than the mean |
| **Real lights, and the real line of each group** | One more driver follows the last who came before. The arrow costs 21.7 hours at a gap of 0.00%, and the wave saves 22.5 of 22.5 |

A loading takes each vehicle's own wait for green out of its link's delay, since the search adds that. The admission forecasts each group as it does a link, and a driver at a fork sees the queue of each group there.
An import still counts mean waits, since one of its routes serves many departures.

## Luck

Behind a queue, the moment of reaching a light hangs on every other driver's choice. These are 12 drawn arrows and 7 drawn forks, most with several lane groups on a way.

| | converged | stated gap against the oracle's |
|---|---|---|
| A group's queue leaves the phase certain | 12 of 19 | Within 0.6 points in all, at gaps of up to 6% |
| **A saving counts for no more than its mean over phases within the routes' delays** | 18 of 19 | Up to 3.1 points lower |

The first row shows that the times are right, and that drivers who chase phases do not settle. So the second is used, for the gap and for switching. On empty roads it changes nothing.

Of the 60 drawn forks with signals, 48 now converge where 52 did. None has a true gap of over 5%, where 7 had, and 3 have over 2%, where 13 had. The worst is 3.7%.
A fork has one clock for a link, so it cannot see the groups at a way's end. A clock for each would let drivers claim that luck on the spot. It was not built.

## What is left

Of 45 fresh forks, from seed 1000, 40 converged. Seed 1036 did so with a true gap of 6.8%, and the next worst had 4.5%.

A link with one lane group still has only its mean queue. With the arrow's green one node further on, the hours are right, but the gap of 4.36% withholds the verdict. The real line would probably cure that too.
