# A sample's lines disagreed with its summary

**How it showed.** An iteration's line said 15 vehicle-hours, and the summary under it 150.

**Cause.** Only the summary was multiplied by the expansion.

**Fix.** The lines of studies and comparisons are too, and so are the counts in their warnings.

**Test.** `the_lines_of_a_sample_are_scaled_as_its_summary_is`, in `crates/cli/tests/end_to_end/study_figures.rs`.

**Tried against it.** With a sample and an early end, the line, the summary and the warning of unfinished trips agreed. Nothing was
found.
