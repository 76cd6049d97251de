# An added link stayed open inside a flooded circle

**How it showed.** A twin of a flooded bridge "saved" two thirds of all hours.

**Cause.** A circle was turned into a set of imported links once, and an added link was in no set.

**Fix.** The circle is kept, and an added link is tested against it as the straight line between its nodes.

**Test.** `a_link_that_a_project_adds_is_shut_by_the_circle_that_it_passes_through`, in `crates/cli/tests/end_to_end/closures.rs`.

**Cost.** A worker that holds an added link keeps the nodes' coordinates, 24 bytes each, if an incident is a circle.

**Tried against it.** Of three added links, the two that pass through the circle saved nothing, and the one that goes round it saved
1,293 vehicle-hours. Nothing was found.
