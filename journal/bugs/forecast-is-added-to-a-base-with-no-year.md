# A forecast is added to the base if only the forecast names its year

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** A table has the columns `car` and `car_2045`. It gave 350 trips, where the two years have 150 and 200.

**The cause, as it was.** `doubt_years` in `demand_tables/labels.rs` needs two different years. `car` may include `car_2045` by its name, but is smaller, so `Sums::judge` says nothing.

**The fix.** A name with a year is asked about beside the same name without one, in lists too.

**The test.** `each_doubt_is_named_and_its_draft_gives_the_likely_trips` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** Such a table needs its draft checked and saved, once.
