# The draft for a column of AM and PM ignores it

**Who found it.** Independent testing of the fixes of tables.

**How it showed.** Following the printed fix for `ampm` sends 5 PM trips out at 05:00 with no note; a column of `A`/`P` does so with no refusal.

**The cause, as it was.** `completes_times` goes the way of every doubt, with `Role::Ignored`, though no role can mend it.

**The fix.** A time in two columns is refused with no draft, and `A` and `P` count as halves of the day.

**The test.** `what_no_role_can_mend_is_refused_with_no_draft` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** None beyond [that of the doubts](../doubts-of-lists.md).
