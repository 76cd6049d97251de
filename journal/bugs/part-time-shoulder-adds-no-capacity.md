# A part-time shoulder added no capacity

**Found by.** Independent testing of the importers.

**How it showed.** With a fourth lane from `segment_tod.csv`, trips took 499 s for 120.

**Cause.** The fewest places were reckoned once, for the usual headway.

**Fix.** Places are those of the link in force.

**Test.** `a_variation_that_spans_the_traffic_is_the_edited_link`, in `crates/models/traffic/model/tests/traffic/in_force.rs`.

**Cost.** Edition 5.
