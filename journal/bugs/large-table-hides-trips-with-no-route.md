# A table of over 50 million trips hides those with no route

**Who found it.** The developers, who had listed it as a known issue.

**How it showed.** 3,000 such trips among 60 million were not listed, since the sample had none.

**The cause, as it was.** The whole table is routed only if it is kept.

**The fix.** A larger one is checked cell by cell, for zones that no open road joins. What only banned turns cut off is still judged by the sample.

**The test.** `trips_with_no_route_are_counted_in_a_table_too_large_to_keep` in `crates/models/traffic/import/tests/import/checks.rs`.

**The cost.** One pass over the cells, for such tables alone.
