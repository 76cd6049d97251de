# `measure` lost the new trips of zones that share a node

**Who found it.** Independent testing of a planner's tools.

**How it showed.** A table added 100 trips to a zone, and its `trips_change` was 0.

**The cause.** An added trip's zone was known only by its node.

**The fix.** An elastic copy has the zone of its original. A project's table does not record the zones of its new trips, so those zones' figures are empty, with a warning.

**The test.** `test_new_trips_at_a_shared_node_have_their_zone_or_leave_it_unknown`.

**The cost.** Those empty figures.
