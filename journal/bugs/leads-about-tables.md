# Seven leads about tables

**Who found it.** Independent testing of the connectors and the guards, which had no time to follow them.

**How it showed.** All seven were true. A `weight` beside `trips` and a title that said persons were passed over. `orig_taz` was paired with `destination`. Rows that start every two hours left within one. A draft kept a peak hour in place of its period. A column could be stated as the total of itself. And on a map, cars with a mean occupancy of 2.1 were a car pool.

**The cause, as it was.** Each was a doubt that only one shape of table got, or a rule that one format had by itself.

**The fix.** The first two are asked about, both ends are of one kind, even steps of two or three hours are periods, the draft keeps the period, the statement is refused, and maps share GMNS's rule for car pools.

**The test.** `further_columns_titles_and_steps_that_change_the_trips_are_heeded` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`, and `the_mean_occupancy_of_all_cars_makes_no_car_pool_of_them` in `osm_rules.rs` beside it.

**The cost.** A table with a `weight` beside its volume needs its draft saved.
