# A place in ActivitySim's chain

## The problem

A modeller could not put Tidewarp between two rounds of ActivitySim. Departures in half-hour periods were refused, with advice that put the whole day before 00:49. The trips lost their ids.
The skims were by half hour, in seconds and metres, with zeros within zones.

Running its example showed two more gaps. `final_trips.csv` has no `sample_rate`, which is in `final_households.csv`. And a joint tour has one row for its whole party, whose size is in `final_tours.csv`.
So a quarter sample was imported as a quarter of the traffic, in silence. The import now reads both tables beside the trips.

## A result for each row

A row is seldom one vehicle. It is half a car if it is a shared ride, and four if it is a quarter sample, and the import rounds the sums by pair of zones, class and period.

| option | for | against |
|---|---|---|
| Keep each vehicle's id in `network.bin` | It is exact where a row is one vehicle | Every worker would hold the ids. Half of the lone shared rides would have no vehicle, and a calibration drops and copies trips |
| Give every row the skims' figures | It is simple | Nothing would come from the simulation, and the sums would not be the study's |
| **List the rows beside the scenario, and share out each cell's vehicles afterwards** | No format changes. It holds for samples, seeds, calibrations and projects. Where each row is one vehicle, the results are exactly the study's | The command must be told the import's folder. The scenario keeps the list's digest, since another round's list would pass for it |

Only the last was built. A row whose cell has no vehicle gets the cheapest route's figures, and says so.

## Checks

`python/tests/test_feedback.py` draws tables in ActivitySim's layout, and holds the vehicles of every cell, each row's result and the skims to figures worked out by hand.

`benchmarks/activitysim.py` takes a real run: ActivitySim 1.6.0 on `prototype_mtc`, with 1,250 of its 5,000 households and 6,088 trips.
The 12 matrices of cars that it wrote with any trips in them agree with the import's in every cell, to within 4e-9 vehicles. Its example leaves taxis and ride-hailing out of its matrices, while the import drives them, and they were half of the vehicles.

ActivitySim then ran all its models on 100 households with the 45 matrices that `feedback` wrote, all of whose names its own file has. The six that were read back from its memory were ours in every cell.
The made-up roads gave a mean of 2.7 minutes and 1.14 miles, and 0.45 and 0.19 within zones. Its own skims have 3.2, 1.06, 0.54 and 0.17, so the units and the rule for the diagonal are alike.

**The wrong guess** was that of two files under `taz_skims` the later wins, as its source seems to say. It read them in the other order, and ran on its old skims with only a warning. The guide says to keep the names apart.

Its examples with half-hour periods were at first read only for their layout and their settings, and eleven bugs came of that. Their zones, parking, occupancies and modes now follow `trip_matrices.py` and the examples' settings, at ff28f8fc3.

## Which tolls a free mode avoids

ActivitySim's free modes avoid value tolls and pay bridge tolls, and a network has one kind of toll. Only the last of these was built.

| option | finding |
|---|---|
| Close every tolled link to them | In the region of its own example, most drivers would go round the bay |
| Close those that have a short way round | A gantry in the middle of a motorway has no way round from its own ends, so this needs all the trips routed twice, and is still a guess |
| Give them a tiny value of time | Their hours would be worth nothing in a comparison, and the bay would still be driven round |
| **Refuse, until an option or the links say** | Chosen. A list with no paying mode at all is taken to have only bridge tolls |

The skims need not know which link has which toll. A paying mode's value toll is what it pays beyond its free twin, so the two parts add up, and the model gives both the same weight.
