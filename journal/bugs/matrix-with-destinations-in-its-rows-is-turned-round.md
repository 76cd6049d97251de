# A matrix that says its rows are destinations is read with every trip reversed

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** A pivot with the destinations as its index, so that its corner is `destination`. The 150 trips from zone 1 were driven to zone 1.

**The cause, as it was.** `square::fits` in `demand_tables/square.rs` accepts any corner if the other headings are numbers, and `square::read` never looks at it.

**The fix.** A matrix whose corner begins with the destination is refused, since such a corner heads the rows in some tables and the columns in others.

**The test.** `a_corner_or_a_title_that_puts_the_figures_in_doubt_is_asked_about` in `crates/models/traffic/import/tests/import/stated_tables.rs`.

**The cost.** Such a matrix must be transposed, or its corner changed.
