# In the synthetic city, a cut in capacity missed the trips that end on the link

**How it showed.** A project cut a link to six vehicles an hour, and the trips that end on it left it as before.

**Cause.** They park beside their last link, and need no capacity. The main job's digests rest on that rule.

**Fix.** A vehicle that parks needs as much of the headway as the project has added. So a slight cut has a slight effect, and a deep one
all that it should. A widening gains such trips nothing of their own, which is right, since they never waited for that capacity. A link
that a project adds charges them in full.

**Test.** `a_cut_in_capacity_holds_up_the_trips_that_end_on_the_link`, in `crates/models/traffic/assign/tests/assign/loadings.rs`.

**Cost.** Comparisons in the synthetic city that narrow or add a link have other digests, so `verify` finds a difference in the `project`
folder of an earlier one. An incident that narrows a link still lets trips park, as the main job needs.
