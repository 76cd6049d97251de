# A period's `end` is dropped if the rows have an id or a weight

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** The heading `agent_id,origin,destination,start,end,volume`. The 900 trips of 06:00 to 09:00 all left before 07:00.

**The cause, as it was.** `Survey::new` takes such a table for a list of single trips, even beside a volume. `Departures::expect_single_trips` then forgets the `end`, which it has already taken.

**The fix.** One function decides from the first rows whether `end` is a period's or an arrival. It is a period's if the times are round, and the rows have volumes or share periods that do not overlap.

**The test.** `an_end_is_a_periods_unless_it_is_one_trips_arrival` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`, and the drawn tables of `drawn_shapes.rs` beside it.

**The cost.** A table with an `end` has its first 1,000 rows read twice.
