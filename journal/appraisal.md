# From a ranking to a benefit-cost ratio

## The problem

A trial on Roanoke, Virginia, with made-up demand and costs, showed "Net benefit 13,036" beside "Cost 85", and a benefit per cost of 153. That set one morning against a capital sum in millions.
With 250 mornings a year for 20 years at 7%, the ratio is 13,036 × 250 × 10.594 / 85,000,000 = 0.41. There were no years, discounting, running costs or crashes.

## The choices

**Where a ranking's distances come from.** A ranking kept only hours and tolls.

| option | why not, or why |
|---|---|
| The loadings' totals | They have each class's distance only if the network has rules, and nothing by link or by speed |
| Ask for a comparison of each project | It repeats all the iterations that the ranking made |
| Links' volumes alone | Emissions at a link's mean speed would differ from `measure`'s, which go by each vehicle's own. Mean speeds once gave them the wrong sign |
| Drive the last loadings again, sum them, and discard the runs | `resume` could not write the tables again, since the routes are gone by then |
| **The same, and keep the runs, as a comparison does** | Chosen. It is one more loading beside 20 iterations for each case and seed. The example town's ranking of two projects takes 5.7 MB. To bound the disk, at most a million speeds are kept of a loading, where a comparison keeps 8 million |

Each kept run still has a row for every trip, so a ranking of many projects on a whole large network grows with their number. That was not measured.

**Types of road.** The import keeps them behind the link ids, in a section whose earlier readers pass over what follows. So `network.bin` needs no new version, and a network with no types has the same bytes as before.
A table of the user's can overrule them. It is needed anyway, for links that a project adds and for earlier imports.

**A run that lacks distances.** Refusing it would shut out every stored ranking. Counting 0 for that project alone would put unlike ratios in one order. So the item is left out for all projects, with empty cells and a warning.

**Samples.** A verdict on a sample alone is withheld, also where an early release gave one. So no figure in an appraisal is ever scaled up, and none can be scaled twice.

**Maintenance.** A column of it beside a year can mean that year's sum, or a yearly one. Taking it for one year's would leave out most of the cost for anyone who writes one row, and so flatter the project. It is yearly until the next row, which also gives the right sum for a row in each year.
A lone figure after the opening may have been meant once, and gets a warning.

**Before the first modelled year.** Holding a forecast year's saving backwards overstates the early years, which count most. It is refused.

**The interval.** Adding the margins in quadrature would assume that the runs err independently. Drift and a region's border are biases, which runs on one network may share, so they are added in full.

**The ratio.** Both rules are 1 + net present value / denominator, so only the denominator is coded twice. The stored copies of both guides that could be searched gave only their opening pages, so the rules are from working knowledge.

## The check

`python/tests/appraisal_oracle.py` was written first, and shares no code with the command. It values each seed of each run in each year from the stored tables. The test draws years, periods, values, costs, lives, stepped rates, units and rules,
over two rankings and three comparisons with cars, trucks, a toll and an added link. A ranking's distances and emissions are also held to those that `measure` finds in a comparison.
It agreed on its 25 kept draws at the first try, and on 150 fresh ones, to one part in 100,000.

Roanoke was not simulated again, which takes over half an hour of a core. With the town's bridge valued at Roanoke's 13,036 a morning, and Roanoke's cost and terms, the command gives 0.406.

The first build left a ranking's last runs on the cluster, which an existing test caught. They are now kept only in its folder.
