# A finished run that two machines adopted stayed queued

**Who found it.** A test of changed hosts. Independent testing of the operator's tools then brought it about on real agents, in its 38th and 20th tries.

**How it showed.** The power went just as a run of three copies finished, and two machines adopted two of its disks. The run was then `queued`, and its parts got 503.

**The cause, the fix and the cost** are in [finish-awaits-a-machine-that-never-comes](finish-awaits-a-machine-that-never-comes.md). Since `1360b38a`, a survey that finds every piece records the finish.

**The test.** `test_a_finish_that_no_catalog_has_is_proved_by_fewer_machines_than_it_has_copies` in `testing/operations/test_adoption.py`. It adopts the disks one at a time, which brought the bug about every time.
