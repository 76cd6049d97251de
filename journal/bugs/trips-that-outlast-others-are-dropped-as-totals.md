# Trips that outlast others are dropped as totals

**Who found it.** Independent testing of the importers under stress.

**How it showed.** The rows have a start, an end and a column of volumes, and no `trip_id`, as exports of GPS or taxi trips may. Two rows share their zones, and one's times lie within the other's. In 5 of 5 lists of 60 to 300 rows. Without the column of ends, all trips are kept.

**The cause, as it was.** `survey/mod.rs` takes each row's times for a period. `claim_by_scope` in `reading/scope.rs` calls every longer period a total, and `Sums::judge` accepts one row that agrees within rounding.

**The fix.** A table whose every volume is 1 is a list of trips, so none of its rows is a total, and its ends are arrivals. A period is passed over as a total only if its parts fill it, or agree beyond chance.

**The test.** `an_end_is_a_periods_unless_it_is_one_trips_arrival` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`, and the drawn tables of `drawn_shapes.rs` beside it.

**The cost.** A table with an `end` has its first 1,000 rows read twice.
