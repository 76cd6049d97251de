# A recomputed comparison said that every checkpoint was lost

**Found by** independent testing of studies.

**How it showed.** `resume --recompute` was interrupted during the first of its two last loadings. A plain `resume` then exited with 3, though nothing was lost.

**Cause.** The old parts in the other loading's folder were taken for proof that the new run had begun.

**Fix.** Starting again sets all outputs aside, and only the agents say whether a run has begun.

**Test.** `a_comparison_that_is_stopped_while_it_is_recomputed_has_no_old_outputs` in `crates/cli/tests/end_to_end/finished_studies.rs`.

**Cost.** The old outputs take room until the user removes them.
