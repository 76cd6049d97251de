# Passengers and bus riders are driven if their column is headed `class`

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** A column `class` has `Driver` and `Passenger`. It gave 390 cars for 300.

**The cause, as it was.** `labels::settle` calls `settle_riders` for a class only if its name is surely a rider's, and drives a bus even beside walkers. `share_cars` already knows that nobody walks in a table of vehicles.

**The fix.** `Passenger` beside `Driver` is not driven under any heading, and buses beside walkers are asked about.

**The test.** `ordinary_tables_that_look_like_those_are_read` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** None.
