# The draft for a table of many days says that it keeps one, and keeps all past the fortieth

**Who found it.** Independent testing of the fixes of tables.

**How it showed.** With 90 dates the draft lists 40, ignores 39, and loads the 50 unlisted: 510 trips for a day's 10 (7,650 for 150 in a table of pairs), with no note.

**The cause, as it was.** `OtherColumns` keeps only `MOST_VALUES` = 40 values, and a label that is not stated counts as vehicles.

**The fix.** A column with too many values for a draft is refused without one.

**The test.** `what_no_role_can_mend_is_refused_with_no_draft` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** None beyond [that of the doubts](../doubts-of-lists.md).
