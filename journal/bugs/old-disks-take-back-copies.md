# Old disks take back a run's copies

This bug is open.

**How it showed.** The tester of histories gave a running run three copies. After a power cut two of three hosts had older disks, and the run
finished before the third returned. It kept two copies, with nothing to repair. `9ef12375` does the same.

**The cause, by reading.** A finish counts as a decision, and `Item::merge` keeps the whole of the later decision. So the late disk's number is
gone before the coordinator's `revise` sees it.

**Why it is open.** No fix was tried. The number needs a date of its own by which it merges, as a hold has, and the entry has no field for that.
To keep the larger number would undo every lowering.

**The test.** `testing/known-bugs/history/old-disks-take-back-copies/repro`, which is expected to fail.
