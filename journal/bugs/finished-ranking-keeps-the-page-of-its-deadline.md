# A finished ranking kept the page that it had while it was stopped

**Found by** independent testing of studies' folders.

**How it showed.** After `resume --no-report`, `report.html` still had the partial figures. Studies, comparisons and calibrations did the same.

**Cause.** A chain listed its page as derived, and never removed it.

**Fix.** An unfinished chain removes what is derived when it begins work, and again as it finishes, since `report` may write a page meanwhile.

**Test.** `work_that_goes_on_loses_the_page_that_it_had_meanwhile`, in `crates/cli/tests/end_to_end/renewed_folders.rs`.

**Cost.** A ranking that is resumed has no page until it stops or `report` is run.
