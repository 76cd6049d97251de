# The report and the live page

All times are from six cores of a 32-core machine that was busy with other work (load 14 to 56), so they are noisy.
The data is the main job's output: 90.7M rows of `link_stats` and 40M of `trips`, 1.1 GB.

## A report after every run, in under half a second

Reading the folder after the run takes 2.1, 2.2 and 2.4 s (4.1 s on two cores), which is too much to add to a run
that aims at 15 s. The ways out:

| option | verdict |
|---|---|
| Read it all afterwards | Kept for `report`, and for `resume`, which may replace damaged parts under a reader |
| Sample the rows | Not built. Parts are in order of time, so leaving some out loses whole periods or districts, and the worst links are exactly what a sample misses |
| Sum in the agents | Not built. It spends the cluster's cores, which are the bottleneck, and teaches the engine about traffic |
| Write it from a detached process | Not built. No process may outlive the command |
| **Sum parts as they land, in the client** | Chosen. It costs the client 4 to 6 core-seconds and about 300 MB, at low priority |

The follower only watches the folder, so it needs nothing from the engine or the client, and serves the sequential engine
too. Sums are whole numbers, so the page's contents do not depend on how parts were cut or in what order they were read;
a test holds it to that.

What is left at the end depends on how much the last checkpoint brings. `crates/models/traffic/report/examples/replay.rs` replays a
finished folder, with a share of the parts appearing at the very instant that the run ends:

| share that comes last | first version, seconds | now |
|---|---|---|
| none | 0.17, 0.17, 0.17 | 0.13, 0.09, 0.12 |
| 10% | 0.28, 0.28, 0.50 | 0.26, 0.21, 0.30 |
| 25% | 0.47, 0.45, 0.45 | 0.47, 0.28, 0.26 |
| 50% | 0.77, 0.72, 0.65 | 0.48, 0.58, 0.47 |

The machine grew quicker during the last five runs of the second column (their processor time fell by a quarter), so
only about 0.05 s of each difference is the change. The rows after 09:30 are 18% of `link_stats`, and a real download takes
time in which the follower goes on, so the target should hold. It is not enforced: a slow client gets a whole report
late, not part of one on time. It has not been timed on the real cluster; the last line that `run` prints gives the figure.

Wrong guess: that decoding Parquet would be the cost. The largest item in the profile, at 30%, is adding rows to the
per-link totals, and half of that is one cache miss a row. With nothing left to read, the time went to searching those totals
for the worst links, and to *freeing* them. Both now run beside the making of the page.

The link geometry was at first written with every report of up to 100,000 links. For the small city that meant a 12 MB file
and 0.3 s after a run of 2 s, for a place that nobody will open in a GIS. Now only imported networks get it unasked.

## What the page holds

A line for each of 6.4M links can be neither carried nor seen. Up to 100,000 links the page has lines; above that, a grid of
256 cells a side. Each line or cell has, for each period, its exact count of vehicles and its speed in whole percent, as
variable-length integers. The main job's page is 6.2 MB and loads in 0.6 s; Lima's is 0.6 MB. That is small enough to do
without compression, which would cost time just when it is short.

Runs are compared by the user's ids of a link and its ends, not by link numbers, since importing a network with one more
bridge renumbers the rest. The browser test does exactly that.

Looking at screenshots found faults that no assertion had:

- For a run still under way, arrivals fell to zero at the last saved time as though the city had stopped, and mean delay
  sank towards it, because only the quick trips had finished. The lines now end where the data does, and the bias is stated.
- The map opened on the period of most delay, but delay is booked when a vehicle *leaves* a link, so Lima opened on a nearly
  empty map half an hour after the peak. It now opens where delay times traffic is greatest.
- Every run kept in `something/run` was titled "run".

One thing that we wanted is not there: *which* trips were forced. The model counts forced releases and has no row for them, and
its output is pinned. The page gives the count and says so.

## The charting library

uPlot: 50 KB, no dependencies, and quick enough to redraw twice a second. It goes into every report, so size matters.
Fetching it from npm in `build.rs` would make `cargo build` need node and a second registry, so its two files are kept in
`crates/web/vendor` with their licence, and `scripts/update-uplot.sh` replaces them. The maps are drawn on a plain canvas.
Both pages carry a content security policy that forbids loading anything, so the browser enforces that promise.

## The live page

A browser cannot send a bearer token when it opens a page. Cookies would add a second way to authenticate, and a token in
the query ends up in logs. So `/live` is fixed HTML that anyone may fetch, and its script sends the token with each request
to the ordinary API. `run` prints the token only for a local run, and only to a terminal.

The page polls twice a second. For the main job's 31,250 tiles that is 0.6 MB and 6 to 24 ms a time, on loopback. With
only six workers on that city, many measurements held no committed events at all, which would blank the map of
load, so the page blends each with those before. The page's cost to a run on 100 machines has not been measured.

## Geometry

FlatGeobuf: one file with a coordinate system and a spatial index, read by GDAL, and written by a pure Rust crate. GeoJSON
is taken to be in degrees unless told otherwise, CSV has no coordinate system, GeoPackage needs SQLite in the build, and
not every build of GDAL reads GeoParquet. It is tested with `ogrinfo` and `ogr2ogr`, but was never opened in QGIS itself.

## Can the tests fail?

Three bugs were planted at once: the grid upside down, comparison by link number, and rows put in the period after their own.
The three browser tests meant for them failed, and no others.

## Pages for a board

A modeller who tried Roanoke, Virginia, could not hand the pages over.

| fault | remedy | not chosen |
|---|---|---|
| Each opened with a warning of the other periods' matrices | A matrix that differs from a chosen one only in its period is a note of the import | To drop the warning for every matrix: a forgotten `TRK_AM` is a real doubt |
| A corridor was a pink blob | Each short link had a ring. Now only a place that is small as a whole has one | |
| Maps had no names | The greatest streets in view are named, where there is room | Place names or tiles would need the internet, which a page may not use |
| Miles were shown as kilometres | The import notes the unit of its lengths | `measure` keeps `--units`, since its files' headings follow that |
| Text could run as a formula in `links.csv`, `ranking.csv` and the measures | It gets an apostrophe | Not for ids such as `-12#3`, which can call nothing, and by which programs join tables |

A corridor may be named by its street and two ends. On Roanoke that gave exactly the 34 and the 30 links that the modeller had listed for two divided roads, and for I-81 its 67 and two more.
The first version let any way stop 500 m short of an end, for the sake of the other carriageway. So it dropped a bridge with another name in silence, and the project then saved 0.6 hours in place of 104.
One direction must now reach each end.
