# A clock that was ahead deleted runs that were still to be kept

**Found by** reading the code against the promise that no clock needs to be right.

**How it showed.** It was not seen on a real cluster. A coordinator whose clock was ahead by more than `--keep` would delete every finished run.

**Cause.** Expiry compared one machine's wall clock with a stamp from another's.

**Fix.** A finished run has an age, which only monotonic clocks raise ([ages.md](../ages.md)).

**Test.** `no_clock_deletes_a_run_early_or_keeps_it_for_ever` in `crates/engine/agent/src/deletion_tests.rs`.

**Cost.** Time for which the cluster is off no longer counts. The catalog and the record have new versions.
