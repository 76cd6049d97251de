# A time that takes two columns is read from the first alone

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** A diary has `5:30` in one column and `PM` in the next. The 30 trips of 17:30 left at 05:30.

**The cause, as it was.** `OtherColumns::doubt` stops looking for times once any column says when the trips leave (`!says.when`).

**The fix.** A column of AM and PM is refused if no departure is after 13:00, and one of minutes if all are whole hours.

**The test.** `what_no_role_can_mend_is_refused_with_no_draft` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** The user must join the two columns.
