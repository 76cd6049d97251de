# Road works were not blamed for their queue

**Found by.** Independent testing of the traffic model and its measures.

**How it showed.** `measure` charged 577 of 578 hours to the link before the works.

**Cause.** It judged a link's fullness by its places with all its lanes.

**Fix.** It goes by the link in force.

**Test.** `measures_know_the_lanes_of_the_hour_and_of_the_plan`, in `crates/cli/tests/end_to_end/rules_in_force.rs`.

**Cost.** None.
