# A clock that was once ahead turned `--keep` off

**Found by** independent testing of the operator's tools.

**How it showed.** After one run under a clock that was a year ahead, no later run expired.

**Cause.** Stamps never fall, so every later finish was dated a year ahead, and expiry compared that with the wall clock.

**Fix.** A finished run has an age, which only monotonic clocks raise ([ages.md](../ages.md)).

**Test.** `no_clock_deletes_a_run_early_or_keeps_it_for_ever` in `crates/engine/agent/src/deletion_tests.rs`.

**Cost.** Time for which the cluster is off no longer counts. The catalog and the record have new versions.
