# `volume_over_capacity` misread a signal plan

**Found by.** Independent testing of the traffic model and its measures.

**How it showed.** A saturated approach showed 1.50.

**Cause.** The report and the queues each had their own defaults for lanes.

**Fix.** Both ask `lane_groups_at`, for each plan of the period.

**Test.** `measures_know_the_lanes_of_the_hour_and_of_the_plan`, in `crates/cli/tests/end_to_end/rules_in_force.rs`.

**Cost.** None. It is still one figure for all of a link's groups.
