# An earlier build's study of a sample could end with other traffic than it had judged (partly open)

**How it showed.** `79c8876` was killed between the last iteration of a 10% sample and `final`. After `resume`, the study said 827 vehicle-hours,
and the trips in `final` took 872.

**Cause.** `final` drives the last loading again, and [a sample's queues have changed](sample-understates-a-benefit.md). Nothing compared the two.

**Fix.** The study stops with 3 if their total times differ, and names `resume --recompute`, which makes it again.

**Test.** `a_study_does_not_end_with_other_traffic_than_its_last_iteration_had`, in `crates/cli/tests/end_to_end/studies.rs`.

**Cost.** Such a study loses its iterations. One that was stopped any earlier does not.

**What is left.** A run has that total only with `output.delays`, which the imports of `bd93a2d` did not set. Driving the loading once more to check it would
serve those too, and was not tried. `testing/known-bugs/traffic/earlier-sample-ends-with-other-traffic` is expected to fail. Nor is a comparison checked, whose effect
does not come from its `base` and `project` folders.

**Tried against it.** The new check refused none of this build's own studies, with an early end, one iteration, only the table of trips, or no delays. No sample was tried. For the `--recompute` that it advises,
see [what that did to a finished study](resume-undoes-an-earlier-study.md).
