# A stopped folder's summary counted fewer rows than the folder held (partly open)

**How it showed.** A command was killed, and the cluster then lost its record and its later checkpoints. `resume` was stopped before the run had caught up with the folder.
The summary had 8,346 rows and no GVT, where the folder held 19,968 (C12). No row was lost or wrong, and `bd93a2d` has it too.

**The cause.** `Summary::or_further` keeps an earlier summary that had got further than the cluster has, but a killed command leaves none for the parts that it copied.

**The fix.** When a resumed run stops, its rows and digest take in the parts that follow the manifest's, as far as the list of checksums proves them. Its events and totals are still the checkpoint's.
So a report holds its replay of a run that names no GVT to the saved rows of `link_stats`, and not to those events.

**The test.** `a_run_that_stops_behind_its_folder_counts_the_folders_rows`, in `crates/cli/tests/end_to_end/editions.rs`. The reproducer now passes. The change to the report has no test of its own.

**The cost.** Those parts are read once more. Parts that an earlier build copied have no checksums, and at first were not counted. They are now computed again before they count, since a digest over a stray would vouch for it.

**Tried against it.** Someone who had not written the fix brought such a stop about on three real agents, for PHOLD and for the example town with its four tables: as it was, with a gap, and with a tail.
The town also had a damaged later part, and a stray one. The summary counted the parts up to the first that was missing, damaged or stray. `follow`, Python, `verify` and the town's `report` read the sound folders,
and each named the file in the others, but for `verify`, which named the part after a gap, as it did before the fix. A further `resume` gave the sequential digest every time.
The town has no waits at origins, so the change to the report was not really tried. Two minutes of commands killed at random, among 11 faults, broke nothing.

A later tail is still not counted if its summary was deleted by hand: 15,872 rows were counted of 15,908, and readers gave them all. When a killed `resume` had put that summary aside instead, the count was right.
