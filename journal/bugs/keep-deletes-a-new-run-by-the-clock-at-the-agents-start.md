# `--keep 30d` deleted a run that was two seconds old

**Found by** independent testing of the operator's tools.

**How it showed.** An agent started before its machine's clock was set, and later coordinated a run. The next coordinator deleted that run at once, though every clock was right by then.

**Cause.** An agent reads the wall clock once, at its start. The run's finish was stamped 90 days back, and expiry took the stamp for a time.

**Fix.** A finished run has an age, which only monotonic clocks raise ([ages.md](../ages.md)).

**Test.** `no_clock_deletes_a_run_early_or_keeps_it_for_ever` in `crates/engine/agent/src/deletion_tests.rs`.

**Cost.** Time for which the cluster is off no longer counts. The catalog and the record have new versions.
