# A project earned benefits for years before it was built

**Who found it.** Independent testing of a planning office's work.

**How it showed.** A lane whose capital was spent in 2039 and 2040 saved time from 2030, for a ratio of 1.64 where 0.98 is the most.

**The cause.** All projects have one opening year, and nothing set the costs against it.

**The fix.** Capital after the opening must be a last payment, a repair or a renewal, and anything else is refused. Benefits also stop when a project's life ends, where there was a warning. See [the entry on sound ratios](../sound-ratios.md).

**The test.** `test_a_mistake_is_named_and_nothing_is_written`. `test_benefits_end_with_a_projects_life_unless_it_is_renewed`, and the oracle's draws.

**The cost.** A programme whose projects open in different years needs an appraisal for each year.
