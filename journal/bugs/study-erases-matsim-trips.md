# A study erased trips whose ends share a node

**How it showed.** A trip from one link to another that ends at the same node finished in 0 s, once it had switched.

**Cause.** Replanning searched from node to node, and the fastest way from a node to itself is none.

**Fix.** Such a trip keeps its last link, and the search is for that link's start. If a project closes the link, the trip takes
the one into that node which it can drive soonest. `benchmarks/check-gap.py` follows the same rule.

**Test.** `a_trip_that_ends_at_the_node_where_it_began_still_drives_its_last_link`, in
`crates/cli/tests/end_to_end/study_figures.rs`.

**Cost.** Studies of plans with such trips, as Berlin's, have other digests.

**Tried against it.** A leg that drives round a ring to the link that it left kept its whole route through four iterations. Nothing was
found.
