# A title above a file of counts was not read

**Who found it.** Independent testing of a planner's work.

**How it showed.** Under a title that said `thousands` or `in PCU`, counts were taken for single vehicles, with no warning.

**The cause.** Only the reader of trips looked at a table's title.

**The fix.** The check of a title belongs to the table, and both readers call it. A title in car units raises the same doubt as such a heading.

**The test.** `a_title_that_changes_the_counts_is_asked_about`.

**The cost.** Titles are known by a short list of English phrases, and any other is still passed over.
