# In the synthetic city, a cut in capacity missed the trips that end on the link

**How it showed.** A project cut a link to six vehicles an hour, and the trips that end on it left it as before.

**Cause.** They park beside their last link, and need no capacity. The main job's digests rest on that rule.

**Fix.** A vehicle that parks needs as much of the headway as the project has added. So a slight cut has a slight effect, and a deep one
all that it should. A widening gains such trips nothing of their own, which is right, since they never waited for that capacity. A link
that a project adds charges them in full.

**Test.** `a_cut_in_capacity_holds_up_the_trips_that_end_on_the_link`, in `crates/models/traffic/assign/tests/assign/loadings.rs`.

**Cost.** Comparisons in the synthetic city that narrow or add a link have other digests, so `verify` finds a difference in the `project`
folder of an earlier one. An incident that narrows a link still lets trips park, as the main job needs.

**Tried against it.** The five busiest links of a small city were given 1, 0.99, 0.5, 0.02 and 2 times their capacity, in comparisons with
a study that `bd93a2d` had made. The first had no effect at all, the second cost 0.0 vehicle-hours, the third 1.0, and the last saved 0.2. The
deepest cut had no clear effect in four iterations, and its `project` folder passed `verify`.
