# `--keep` deleted a run a second after it had finished

**Found by** independent testing of saving.

**How it showed.** The power failed between a long run's last manifest and the catalog's note of it. Once the agents were back, the run was deleted.

**Cause.** The census marked the entry as finished and left its stamp, which was that of the submission. Expiry took it for the time of the finish.

**Fix.** A finished run has an age, which only monotonic clocks raise ([ages.md](../ages.md)). It starts from nothing, however the entry came to be finished.

**Test.** `a_finish_that_only_the_manifests_show_is_kept_from_then_on_and_for_ever_if_it_is_held` in `crates/engine/agent/src/deletion_tests.rs`.

**Cost.** Time for which the cluster is off no longer counts. The catalog and the record have new versions.
