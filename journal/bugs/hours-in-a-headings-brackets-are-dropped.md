# Hours in the brackets of a heading are dropped, and the trips leave at 07:00

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** The columns `Cars (17:00-18:00)` and `Trucks (17:00-18:00)`. All 330 trips of the evening left in the hour from 07:00.

**The cause, as it was.** `Headings::title` in `reading/headings.rs` discards a period in brackets unless the column has a namesake. That suits `Trips (AM)`, but not clock times.

**The fix.** A period in brackets is kept. Only an undefined `AM` still leaves when the table does.

**The test.** `times_are_not_taken_for_the_nights` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** `Trips (PM)` needs `--period` or `[periods]`.
