# Timed lanes could leave a sample's link too few places

**Found by.** Independent testing, as a lead.

**How it showed.** By reading.

**Cause.** The sample's places were multiplied by the lanes and rounded down, with no floor for the capacity.

**Fix.** They are worked out from the link in force.

**Test.** `a_variation_that_spans_the_traffic_is_the_edited_link`, in `crates/models/traffic/model/tests/traffic/in_force.rs`.

**Cost.** Edition 5.
