# A table at 92% of the study's scale doubled the benefit in crashes

**Who found it.** A review of the design, and then independent testing of a planning office's work.

**How it showed.** Crashes were worth 1,005,933 for a true 439,589, with no warning.

**The cause.** Only the table's total was looked at, and a project may well change that by 8%.

**The fix.** A table is refused if a class differs by one factor in nearly all of ten or more pairs. With `--base-demand` the user has said what it is set against.

**The test.** `test_a_table_that_differs_by_one_factor_needs_its_base`.

**The cost.** A project that really changes every pair alike needs `--base-demand`.
