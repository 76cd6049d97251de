# A signal's lanes gave the bus lane to cars

**Found by.** Independent testing of the traffic model and its measures.

**How it showed.** Stating the road's three lanes made a signal cost 14 hours for 368.

**Cause.** Each part of the road got all the stated lanes.

**Fix.** Reserved lanes keep their own, and the general part has the rest.

**Test.** `a_signal_that_states_the_roads_lanes_leaves_the_reserved_one_reserved`, in `crates/cli/tests/end_to_end/reserved_lanes.rs`.

**Cost.** None.
