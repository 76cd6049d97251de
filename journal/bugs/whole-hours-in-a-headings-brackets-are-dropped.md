# Hours such as `(5pm-6pm)` in a heading's brackets are still dropped

**Who found it.** Independent testing of the fixes of tables.

**How it showed.** `Trips (5pm-6pm)`, `(5-6 PM)` and `(17-18h)` still leave at 07:00 (with a guess).

**The cause, as it was.** The span in a heading seems to need minutes.

**The fix.** A span that ends in `am`, `pm` or `h` is one of the clock.

**The test.** `times_are_not_taken_for_the_nights` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** None beyond [that of the doubts](../doubts-of-lists.md).
