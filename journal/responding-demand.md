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

[A later entry](sound-ratios.md) has the split of that worth into time and money. The surplus is the fall in the time and tolls that were really driven, plus the worth of the trips that only the project has, less that of those which only the base has. So the router's costs, which differ a little from the driven ones,
touch only the changed trips. With no changed trips the figure is the old one to the last bit, and it takes no further run.
A given trip is worth half its cost in each case, which each case adds by itself. An elastic one is worth the cost at which it would just be made.

The usual costs come from ten iterations under each seed, and not from the study. Its costs are those of one loading, with other departures, and perhaps of a sample.

**Tolls.** A verdict by travellers' surplus alone would call every toll a loss, and would reverse the verdicts that fixed demand has given so far. So the surplus counts tolls as a loss, and the verdict gives them back.

## Matching a table to the study's trips

An import rounds a table by its running total, and keeps only whole trips. A change of 20.4 trips in one cell then shifts the rounding of every later cell. In a row of 2,000 small cells, over 300 unrelated trips were dropped and as many added, the same ones under every seed. In Roanoke, a change of destinations that moves 2,858 trips swaps 8,937, and 2,858 with a base table.

| option | what came of it |
|---|---|
| Set a cell with one trip more against the next with one fewer, since such shifts alternate in sign | Built first. That change on Anaheim added 21 trips and dropped none. But a change of destinations looks just the same: of two in Roanoke, a tester found only 51% and 18% simulated. Keeping each origin's and destination's total would still lose a shift that leaves those alone |
| Round the project's table by itself | The default until `5bfc0b4b`, which has the code. It is right on average, but swapped trips by chance, the same under every seed, so no interval covered it. A profile deals trips out by their running number, so 2% more cars in Roanoke, or 2,652 trips, also moved over 15,000 in time, and a further rule had to undo that |
| Round only its difference from a base table that the user gives | Nothing else changes, and it suits a calibrated study. It remains as `--base-demand`. As the only way, it would make everyone give the same table twice |
| Keep the fractions in `network.bin` | Not built: that file travels with every run |
| **Keep them in a file beside it, and always round only the difference** | Chosen. `demand.bin` names the checksum of its network, so a calibrated or older study has none, and is refused until it is given a base |

Fractions are carried from pair to pair. Carrying them from period to period as well was wrong: where every pair gains one trip, it always fell into the same part of the profile.

## Reading it as the import's was

Each wrong answer here came of one more thing that the import knew and the comparison did not. At first only `--demand-scale` was noted, and a list whose car pools held 3.33 persons induced 2.5% more trips. Then the options were noted, and a `scale` of 1.08 in
`demand.toml` made the study's own table save 165 hours for a true 130. A guard on the totals could not tell that from a project which ends 7% of the trips.

So the import now saves the very values that its reader was given, and a project's table is read by the same function with the same values. What a list states comes first. What it leaves open comes from the imported tables that it could stand for, and if they differ it is refused.
The roles that the dictionary gave are not saved, since the same headings get them again, and pinned ones would count a new column beside its total twice.
ActivitySim's rates and parties come from files beside its list, so a project's list that lacks those is refused.
A tester then listed two of three imported periods, and the middle one's trips were dropped, so every imported table now needs one in its place. And a column of zeros had passed for an absent one, whose trips stay.

`other_demands.rs` draws the ways of stating a scale, a period and a profile, and checks each pair of zones against plain arithmetic. Once, every import in that crate's tests was also given its own tables back, 8,206 times in all, and no trip changed.
That cannot show a table which its user has multiplied already, so the command prints each scale that it applies.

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

## The checks

`python/tests/demand_oracle.py` was written first. On drawn bottlenecks of one road and of two, with elasticities from -0.1 to -1.5, the trips are within 1% of the fluid's and the surplus within 3%.

On Sioux Falls at half its demand, a tenth more capacity everywhere and an elasticity of -0.3 induced 1.6% more trips. The surplus was 1,835 hours, and 1,830 by the rule of a half, for 1,148 vehicle-hours saved.
That was with 2 seeds, 20 iterations and the step 2 / (n + 2). Its hours were not yet level, and the interval reached from 667 to 2,449.

These were made later, with `--elasticity -0.3 --seeds 2 --region 0`. The aim is that the two methods differ by under 10%, with hours that are level.

| network and project | iterations | induced trips | surplus | rule of a half | apart |
|---|---|---|---|---|---|
| Roanoke: a third lane on 67 links of I-81 | 12 | 0.01% | 16.8 hours, from -22.7 to 61.6 | 15.3 | 9% |
| Anaheim at 0.8 of its demand: 30% more capacity on the 40 fullest links | 12 | 2.8% | 2,133 | 2,149 | 0.7% |
| The same | 40 | 2.8% | 2,137 | 2,153 | 0.7% |

Roanoke's is a weak check, since its effect cannot be told from the noise. It took 1,550 core-seconds.
Anaheim's hours stayed within about 0.1% from the twelfth iteration to the sixtieth, where we stopped it. Yet it got no verdict, because some drivers still queued for links that they might go round.
With fixed demand the project gets one after 12 iterations, and saves 2,578 hours.

## What it costs

The aim is at most twice a fixed iteration. These are the core-seconds of that comparison on Anaheim, one run each, on a busy machine.

| | `--iterations 2` | `--iterations 12` | each further iteration of a case |
|---|---|---|---|
| Fixed | 37 | 125 | 2.2 |
| Elastic | 46 | 196 | 2.9 |

The longer elastic run has 16 more iterations for the usual costs, which are taken off at the fixed price. So an elastic iteration costs 1.3 times as much, and the whole command 1.6 times.

## Regions

A region's trips are drawn from the study's, and the delays beyond it are replayed. Induced trips would queue there unseen. So such a project is judged on the whole network, and refused at once if that is over the budget.

## Departure times, which were not built

The example `departures` of commit `9a0a11eb` lets 3,600 travellers choose among slots of five minutes, with fixed logit tastes, on the real loadings. All wish to arrive together, and being early or late costs 0.5 or 2 times as much as driving.
A falling share of them is heard in order of departure, by a forecast that counts each switch more than once. The goal was 1% on one bottleneck and 3% on two routes. These are the errors against the fluid, in percent, over the later 40 of 80 iterations and 3 to 5 seeds.

| case | travellers know | logsum | cost | wait |
|---|---|---|---|---|
| One bottleneck, at a scale of 600 s | The loading's link times | 1.5 | 0.6 | 10.7 |
| | Exact times, 30 s apart | 0.7 | 0.6 | 4.1 |
| At 300 s | The loading's | 2.5 | 2.0 | 10.0 |
| | Exact | 0.4 | 0.6 | 1.7 |
| The same, with the queue back at the origin, whose waits are kept exactly | The loading's | 0.4 | 0.6 | 1.9 |
| Two routes, at 300 s | The loading's | 4.5 | 4.1 | 16.3 |
| | Exact | 0.4 | 0.7 | 2.1 |

The rule settles, in 20 iterations at 300 s, and the optimal toll cuts the wait from 403 s to 2 s. But it misses the goal, and the cause is the link times: a loading keeps them five minutes apart.
That does for routes, which compare two queues at one moment. A choice of time hangs on the queue's slope, and it seems that travellers crowd into a peak which the bins have rounded off.
So departure times first need finer times for the links that have queues. Deriving the wished arrivals from observed departures, many desks, and real networks were not tried.
