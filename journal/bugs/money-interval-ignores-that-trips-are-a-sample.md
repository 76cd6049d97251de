# The interval of `net_benefit` ignored that the trips were copies of a sample

**Who found it.** Independent testing of verdicts.

**How it showed.** Five samples of a tenth all missed the whole list's 19,139. The intervals in hours held.

**The cause.** It made its own margins, without those that the verdict adds for clones.

**The fix.** It takes the verdict's, and raises the sample's if the saving is a dear class's. An appraisal's running costs, crashes and emissions get the same share.

**The test.** `test_the_interval_in_money_is_as_wide_as_that_in_hours`.

**The cost.** The interval is wider.
