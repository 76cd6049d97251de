# A test's old disk was not always old

`a_machine_comes_back_with_an_old_disk` failed once in 50 runs on an overloaded machine, at its own check that the restored disk lacks
something. The test was wrong. It copied the disk, waited for the next published checkpoint, and took that to be missing from the copy.
But a checkpoint is on the disks before it is published, so the copy could hold it already. That cause comes from reading.

If the copy holds the checkpoint, the test now lets the run save one more before it kills the machine. Every demand is as before,
including that the restored disk lacks a piece.

**Tried against it.** By reading only. A second reader [found](../replaced-tests.md#changed-with-the-fixes-of-listed-bugs) that only the setting up has changed, and that
every demand stands.
