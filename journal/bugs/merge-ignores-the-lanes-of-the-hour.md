# A merge ignored the lanes of the hour

**Found by.** Independent testing of the traffic model and its measures.

**How it showed.** Two queues of one lane each got 900 and 300 places.

**Cause.** A turn in the line was one of the approach's usual headways.

**Fix.** It is one of the headway in force, and so is that of trips that start there. A scenario's incidents still have no part in it.

**Test.** `a_variation_that_spans_the_traffic_is_the_edited_link`, in `crates/models/traffic/model/tests/traffic/in_force.rs`.

**Cost.** Edition 5.
