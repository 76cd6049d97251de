# What does each machine do before a study's run has its first event?

## The problem

On 97 machines of two cores, at `bc483fef`, a replanning of the main job's city had its first event after 7.5 s and its last after 12.2. A loading began after 4 to 6 s, and an admission after 1.9.
Each start had the same course. The workers slept for 1.7 s while their agents fetched. One worker of each machine then computed for 3 s, and all waited 2 to 3 s more for the slowest machine, whose host withheld a third of its time.

A loading of that city leaves 3.3 million rows of delays on 570,000 of its 7.4 million links, and 3.7 million rows of volumes. Every machine needs them all, since its tiles are scattered.

## The options

| | why not |
|---|---|
| Make the times once, on the links' owners, and ship them | They are 80 MB, where the rows are 25, and a byte costs a machine there 15 ns to send |
| Give each machine neighbouring tiles, and only the times near them | Downtown's machines would have most of the searches, and trips to it come from everywhere |
| Let each machine begin when it is ready | Tiles are dealt by speed, so the slowest would still end last |
| **Do the same work in less time, on both cores, while the rest is fetched** | Chosen |

## What changed

No row changes. With an eighth of the city, two iterations' runs have the digests that they had.

The core-seconds are for the full city's first loading, in a program by itself on a crowded machine, as the median of five. We did not time the old code in that way.

| change | what it gains |
|---|---|
| **A link with nothing costs two bits.** A bitmap with counts replaces the arrays of 30 MB that times, volumes and crossings each had | With it, times and volumes took 2.08 core-s. A search reads 2 MB to learn that a link has no delay |
| **Rows are sorted by strips of the map,** each of which fits the cache, on all cores | 0.88 core-s. We had blamed decoding, but a third of the time went on looking up each row's link as it came, in order of time |
| **A region replays the study's own times,** through a bitmap of the links beyond it | Each region used to make them twice, and each iteration to copy them |
| A link's marks are read by their number | A loading's forks and ways take 0.91 core-s, for 1.25 |
| **Shared memory has its huge pages before it is filled** | 0.022 core-s for 116 MB, where it was 0.11 to 0.39 |
| Landmarks' sweeps ask for their links ahead | A fifth of their time |

These matter only between machines, and were not timed apart:

- **A run asks for all its tables at once.** It used to wait for each of about ten in turn, and for each input's manifest.
- Sixteen parts are fetched at a time, in any order. With six in order, one slow holder held up the rest.
- Whole parts come from both their holders. One used to send each to every machine.
- Connections for rows are kept for 90 s. After 10 they had all been closed, so each run began with nearly 10,000 handshakes.

## On a hundred machines

With all but the region's shared times, on busier hosts, the hierarchy took 6.7 s and no worker was taken for stuck. A whole replanning took 11 to 15 s, where it had taken 13 to 16, and an admission 4 to 6.
**So the 1.5 s from one run to the next is still missed.** Every machine still receives all the rows, and an admission still writes all plans to change a few.

The last loading and the outputs took 45 s, of which the run was 20. The command writes two billion links of routes on its own eight cores. It now reads its copies of runs on all of them,
and sums the last run's report as its parts come. That has not been timed there. To go much further, the workers would have to write the routes, and a table has no column of lists.

## Small studies

A study that is too small for workers now lends its spare cores to its replannings, as a comparison [already did](spare-cores.md). `--sequential` and `verify` still use one.
**It gains little.** In Anaheim with 140,000 trips, 9% of the processor time then left the first core, since the loadings and the one desk are nearly all of it.
