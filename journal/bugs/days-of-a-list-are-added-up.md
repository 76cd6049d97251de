# A list of trips over several days is loaded as one day

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** A list of observed trips has `date` and `depart`, for five days. It gave 500 trips for a day's 100.

**The cause, as it was.** `columns::read` sets `has_twins` to false for any list of trips, and `OtherColumns::doubt` asks about dates and days only if it is true.

**The fix.** A list with no weights is asked about a column of several dates or days, by its heading or by its values.

**The test.** The drawn tables of `crates/models/traffic/import/tests/import/drawn_shapes.rs`.

**The cost.** A list that runs across midnight with its dates needs a statement.
