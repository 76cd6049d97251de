# A further column of trips beside `volume` is dropped

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** Visitors' trips stand in a column beside the residents' `volume`. It gave 300 trips for 390.

**The cause, as it was.** `volumes::find` raises no doubt about other columns where one is a plain volume (`is_wide`).

**The fix.** Beside a volume, a column of figures is asked about if its heading speaks of trips or names a vehicle. A heading of which no word is known is still only listed as not used, since asking would refuse every table with a foreign word for distance.

**The test.** `each_doubt_is_named_and_its_draft_gives_the_likely_trips` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`, and the drawn tables of `drawn_shapes.rs` beside it.

**The cost.** Such a table needs its draft checked and saved, once.
