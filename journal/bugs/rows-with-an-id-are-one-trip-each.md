# A table with an id for each row loses its column of vehicles

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** The heading `trip_id,origin,destination,vehicles`. It gave 3 trips for 450.

**The cause, as it was.** With any heading of the list `trip_id`, `volumes::find` keeps only a column that is headed exactly `volume` or `trips`, so as to pass over ActivitySim's `trip_count`.

**The fix.** Beside an id, a plain volume is read and the table then gets every doubt of a table of pairs. Any other heading that may count is asked about, unless the rows are persons' trips.

**The test.** `each_doubt_is_named_and_its_draft_gives_the_likely_trips` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`, and the drawn tables of `drawn_shapes.rs` beside it.

**The cost.** Such a table needs its draft checked and saved, once.
