# A project with blank costs was ranked first

**Who found it.** Independent testing of a planning office's work.

**How it showed.** A row of `NA` made a project free, and put it above one with a ratio of 2.48.

**The cause.** An empty capital was 0, and a row needed no figure.

**The fix.** A row with no figure, `NA` as a capital, and a project that states no capital at all are refused.

**The test.** `test_a_mistake_is_named_and_nothing_is_written`.

**The cost.** A project that has only maintenance must say 0 for its capital.
