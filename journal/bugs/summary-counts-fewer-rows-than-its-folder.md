# A stopped folder's summary counts fewer rows than the folder holds

This bug is open, and no fix has been tried. The last check of the promises found it (C12), and `bd93a2d` has it too. No row is lost or wrong.

**How it shows.** A command is killed, and the cluster then loses its record and its later checkpoints. `resume` is stopped before the run has caught up with the folder.
The summary had 8,346 rows and no GVT, where the folder held 19,968. `follow`, `verify` and Python gave all 19,968, and the next `resume` finished the run.

**The cause,** by reading. `Summary::or_further` keeps an earlier summary that had got further than the cluster has, but a killed command leaves none for the parts that it copied.

**The test.** `testing/known-bugs/saving/summary-counts-fewer-rows-than-its-folder` is expected to fail.
