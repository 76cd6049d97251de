# Effects that the model hid, or made up

**Problem.** On Eastern Massachusetts, link 3-2 carries 1,167 vehicles. Cutting it to 50 an hour had an effect of exactly zero under
every seed, because all of them end their trips there, and a vehicle that parked needed no capacity. That rule came from the synthetic city,
where trips end on every street and few end on any one. Where zones are ordinary nodes, a zone's whole demand ends on a few main roads.

## The last link

| option | why, or why not |
|---|---|
| Exempt only links that enter a centroid | A project could still cut a connector to nothing, with no effect. The import already lifts the limit from connectors whose capacity is nominal |
| Limit the flow into every link as well | It needs a clock at each link's upstream end, in the hottest path of the main job |
| **An arriving vehicle leaves its link like any other** | Chosen. It is a constant of the network's type, so the synthetic city compiles to what it was |

The cut now costs about 13,970 vehicle-hours. By hand, 1,167 vehicles at 50 an hour wait 13,000 between them. Other verdicts moved a great deal: closing 33-24 went from a cost of 3,645 to about 2,300.

MATSim charges capacity to the link that a car leaves from, and not to the one that it parks on. Tidewarp does the opposite, and over a
day of plans each link is charged the same number of times.

The version of `network.bin` was raised although its layout is the same. Otherwise a run that began under the old rule could have been
resumed under the new one, and would have been right under neither.

## Others of the same kind

| suspect | what we found |
|---|---|
| Trips that have not arrived at `end` | **Wrong.** They were counted only until then, and up to 1% of the trips passed without a warning. That cut takes 23 hours to clear in a scenario of four. A comparison's iterations now run a day longer, which costs nothing once the roads are empty, and any trip that is left is warned of |
| A road that nobody uses | **Wrong.** Four wide and useless roads "saved" 98 vehicle-hours [67, 129]. Trips that start at a node merge by the capacity of its best approach, which the new roads had raised. That share now comes from the network before the project, and such a project saves exactly 0 |
| Gridlock in a comparison | **Could be missed.** Only the averaged iteration with most unfinished trips was looked at. Now any that locks up is warned of |
| A sample's signals, origins and forced releases | **Wrong**; see [samples](samples.md) |
| First links, and trips of one link | A first link always had its capacity. A trip of one link is mended with the last link |
| Forced releases past a cut in capacity | They put a vehicle into a full link, but never let one out sooner, so the cut costs what it should. They do weaken the spillback from a link that passes under 30 vehicles an hour |
| A closure that cuts trips off | It was refused already |
