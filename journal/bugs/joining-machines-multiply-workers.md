# `--workers 8` became 24

**How it showed.** A run with `--workers 8` on two machines had 24 once four more had joined, and so three times the memory that its user had allowed.

**The cause.** Each machine that joined was given as many workers as the first ones had.

**The fix.** They share the number that was asked for. Only if there are more machines than that does each further one add a worker, since a machine that joins is promised work.

**The test.** `machines_that_join_share_the_workers_that_were_asked_for` in `crates/engine/coordinator/src/recovery/workers.rs`.

**The cost.** Adding machines no longer adds to the budget of a run that names its workers, and a join deals its tiles afresh.

**Tried against it.** It was read, and four real agents joined two again. The eight workers became 2, 2, 1, 1, 1 and 1.
