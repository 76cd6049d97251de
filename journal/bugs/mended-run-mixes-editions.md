# A killed run of an earlier build was mended with rows of other rules

**How it showed.** `bd93a2d` was killed in a sample's sequential run, and the first part was removed. `resume` wrote that part by this build's rules, and then stopped with 3 at the next.
The folder had rows of two editions, and failed `verify`.

**Cause.** Such a run left no count of its rows to catch up with, so each part was appended as soon as it was made, before the later ones could show [which rules it had](earlier-sample-ends-with-other-traffic.md).

**Fix.** Nothing is appended until every part that such a folder has was met.

**Test.** `a_killed_run_that_has_lost_parts_is_not_mended_by_other_rules`, in `crates/cli/tests/end_to_end/editions.rs`.

**Cost.** A `resume` that is interrupted before then keeps none of the parts that it had made again.

**Tried against it.** Only by its author, with that test and the case that showed it.

**Tried against it again.** Someone else took the first parts, a random half or the later ones from 18 runs of three earlier builds, without checksums or summaries. 51 of the 54 were resumed and then verified, with no part changed.
Where the parts that are left fit a later edition too, the run ends by that one. The other three were a run of `bd93a2d` with both early trips and an incident, whose edition lacks a table.
`resume` stops with 3 there, adds no part, and names the earlier build, which then finishes it.
