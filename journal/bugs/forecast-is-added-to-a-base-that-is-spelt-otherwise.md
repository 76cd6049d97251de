# A forecast is still added to its base, unless the headings are the same but for the year

**Who found it.** Independent testing of the fixes of tables.

**How it showed.** `car_trips,car_2045`, `Cars,Car trips 2045` and `car,auto_2045` each load 360 trips for 150, in silence.

**The cause, as it was.** `doubt_years` compares the headings' letters, not their classes.

**The fix.** A name without its year is set against the others by its meaning, and not by its letters.

**The test.** `each_doubt_is_named_and_its_draft_gives_the_likely_trips` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** None beyond [that of the doubts](../doubts-of-lists.md).
