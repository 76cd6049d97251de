# An incident outlasted its end behind a truck

**Found by.** Independent testing of the traffic model and its measures.

**How it showed.** A link let nobody out for half an hour after its incident.

**Cause.** A truck's further headways were kept as milliseconds at the incident's rate, and so was a sample's surcharge.

**Fix.** Both are kept with the headway by which they were reckoned, and paid at the one in force.

**Test.** `a_truck_owes_headways_of_the_capacity_in_force`, in `crates/models/traffic/model/tests/traffic/in_force.rs`.

**Cost.** Edition 5.
