# Passengers get cars of their own if a second column marks them

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** A travel survey has the `mode` `car`, and a `role` of `driver` or `passenger`. It gave 150 cars for 100.

**The cause, as it was.** `OtherColumns::doubt` knows a column of drivers and passengers, but asks about it only if no other column gives a mode (`!says.class`).

**The fix.** A column of drivers and passengers, or a flag such as `is_driver`, is asked about, unless the modes already have riders.

**The test.** `each_doubt_is_named_and_its_draft_gives_the_likely_trips` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`, and the drawn tables of `drawn_shapes.rs` beside it.

**The cost.** Such a table needs its draft checked and saved, once.
