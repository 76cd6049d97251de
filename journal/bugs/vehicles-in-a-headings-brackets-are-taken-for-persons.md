# Car pools are halved although the heading's unit says that they are vehicles

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** A table by `trip_mode` has the column `Trips (vehicles)`. It gave 380 cars for 490.

**The cause, as it was.** `Survey::new` looks for a count of vehicles only in the heading outside its brackets.

**The fix.** A unit of vehicles says that the rows count vehicles, as the heading `Vehicles` does.

**The test.** `ordinary_tables_that_look_like_those_are_read` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** None.
