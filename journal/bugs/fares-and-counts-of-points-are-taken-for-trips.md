# A list of taxi or GPS trips is refused, and its draft loads the fares as vehicles

**Who found it.** Independent testing of the fixes of tables.

**How it showed.** 300 taxi trips with `fare_amount` are refused, and the draft loads 3,000; so too for `point_count`, `stop_count`, `passenger_count`, `vehicle_age`, `vehicle_number`. The new doubts of lists had caused this, and no release had it.

**The cause, as it was.** `speaks_of_trips` is true if any word is in `[may count]` or names a vehicle, and `doubt_counts` then drafts `Role::VEHICLES` even where the clock is fine and each row has its own id.

**The fix.** A word such as `count` or `amount` may count trips only if it is the whole heading. Names of vehicles are asked about only if the times are round.

**The test.** `ordinary_tables_that_look_like_those_are_read` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** None beyond [that of the doubts](../doubts-of-lists.md).
