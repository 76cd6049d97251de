# An appraisal's list left out what the runs had warned of

**Who found it.** Independent testing of a planning office's work.

**How it showed.** `report.html` gave each ratio, and did not say that the demand was made up.

**The cause.** The pages were made before the runs' warnings were gathered.

**The fix.** The list has them, under the table.

**The test.** `test_the_list_has_what_the_runs_warned_of`.

**The cost.** None.
