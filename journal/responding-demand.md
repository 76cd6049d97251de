# Demand that responds

## The problem

Drivers chose only their routes. So a widening drew no new traffic, and its benefit in a queue was overstated. Vehicle-hours cannot judge a project whose trips differ either:
on one road of 3,600 an hour with 5,400 trips, half as much capacity again and an elasticity of -1.5, they rise although every traveller gains.

## Each case by itself

The rule of a half needs both cases' costs for every pair of zones, and elastic demand seems to need the base's costs in every iteration of the project.

| option | why, or why not |
|---|---|
| The project reads the base's iteration of the same number | Not built. The cases would go in lock step, and a ranking would keep every iteration of the base, since a project may be doubled long after it |
| The base is fixed, and the project responds to the study's costs | Not built. The study's drift would pass for a change in cost, and a project that does nothing would induce trips |
| **Both cases respond to one set of usual costs, and each adds up what its own trips are worth** | Chosen. The surplus is a difference of two sums, so no case waits for another, one base serves a ranking, and an idle project gets exactly nothing |

The surplus is the fall in the time and tolls that were really driven, plus the worth of the trips that only the project has, less that of those which only the base has. So the router's costs, which differ a little from the driven ones,
touch only the changed trips. With no changed trips the figure is the old one to the last bit, and it takes no further run.
A given trip is worth half its cost in each case, which each case adds by itself. An elastic one is worth the cost at which it would just be made.

The usual costs come from ten iterations under each seed, and not from the study. Its costs are those of one loading, with other departures, and perhaps of a sample.

**Tolls.** A verdict by travellers' surplus alone would call every toll a loss, and would reverse the verdicts that fixed demand has given so far. So the surplus counts tolls as a loss, and the verdict gives them back.

## Matching a table to the study's trips

An import rounds a table by its running total, and keeps only whole trips. A change of 20.4 trips in one cell then shifts the rounding of every later cell. In a row of 2,000 small cells, over 300 unrelated trips were dropped and as many added, the same ones under every seed.
Such shifts alternate in sign, so a cell with one trip more is set against the next with one fewer. On Anaheim that change then adds 21 trips and drops none, and the study's own table changes nothing.
A profile deals out trips by their running number, so it shifts too. With only the first rule, 2% more cars in Roanoke, or 2,652 trips, dropped 15,166. Moves between a pair's periods are now undone as well, but for as many as give each period the table's total, and 589 are dropped.
Keeping the fractions in the import would be exact, but the file travels with every run, and earlier imports lack them.

Added trips are numbered from 2,000,000,000, and the number tells the class. So the network's file stays as it is, and the base has the runs of a plain comparison.

## The step of elastic demand

A cell's cost is the mean over all the study's trips in it, made or not. Over only those that are made, dropping a cell's dear trip would make it cheap, and bring the trip back.

Each iteration moves the logarithm of the trips a share of the way to what the cost calls for. The first share was 2 / (n + 2) alone. Behind a queue it swung: with a tenth more capacity and an elasticity of -1.5, the trips went 2,700, 3,386, 2,509, 3,337, 2,745 and 2,960, for the fluid's 2,907.
After ten iterations the surplus was 38.1 for 44.8, outside its interval, because a trip too many delays all who follow. So once a cell has overshot, its step is no longer than Newton's would be behind a queue of 45 minutes.

The rule was then tuned on 2,000 drawn fluid bottlenecks, of which half had a misleading first cost, as a case has before its routes adapt. This is the error in the induced trips after 20 iterations.

| share | median | ninth decile | 99th centile |
|---|---|---|---|
| 2 / (n + 2) | 0.0% | 2.8% | 25% |
| The same, with no response to the first loading | 0.0% | 1.0% | 1.2% |
| 3 / (n + 2), and 2/3 at most | 0.0% | 0.4% | 20% |
| **3 / (n + 1) and 2/3 at most, with no response to the first loading** | 0.0% | 0.1% | 0.1% |

## Regions

A region's trips are drawn from the study's, and the delays beyond it are replayed. Induced trips would queue there unseen. So such a project is judged on the whole network, and refused at once if that is over the budget.
