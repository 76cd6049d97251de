# A lower speed for some hours cut a link's capacity

**Found by.** Independent testing of verdicts.

**How it showed.** A limit of 30 km/h for hours that held the whole run cost 74.5 vehicle-hours, and the same all day 9.1.

**Cause.** The fewest places that carry a link's capacity were reckoned at its best speed of the day.

**Fix.** Places are those of the link in force.

**Test.** `a_variation_that_spans_the_traffic_is_the_edited_link`, in `crates/models/traffic/model/tests/traffic/in_force.rs`.

**Cost.** Edition 5.
