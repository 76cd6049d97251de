# A table of trips by departure loses a volume with an unknown heading

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** Trips are counted by origin, destination and `depart`, in a column headed `n`, as R's `count` heads it. It gave 4 trips for 440.

**The cause, as it was.** `Survey::new` takes a table with `depart` and no known volume for a list of single trips, and sets its tentative columns to ignored.

**The fix.** Where a row would be one trip, a column of figures is asked about if its heading may count, or if it is unknown and the rows look summed: their times are round, and no two share their zones and departure.

**The test.** `each_doubt_is_named_and_its_draft_gives_the_likely_trips` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`, and the drawn tables of `drawn_shapes.rs` beside it.

**The cost.** Such a table needs its draft checked and saved, once.
