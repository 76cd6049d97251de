# An earlier build's study with an incident could not be resumed

**How it showed.** `bd93a2d` was stopped in a replanning of `scenarios/small.toml`. `resume` then started workers again and again, for
the minute that it was given.

**Cause.** Replanning now [reads `incident_waits`](study-keeps-drivers-at-closed-road.md), which that build's loading did not write. A
worker that found no such table failed as if another might do better.

**Fix.** Replanning asks whether its loading has the table, and does without if not. A run that reads a table which its input lacks
stops, as it does when the input is gone.

**Test.** `a_study_carries_on_from_the_loading_of_a_build_that_wrote_no_waits_at_incidents`, in
`crates/models/traffic/assign/tests/assign/loadings.rs`. The first case was run again by hand.

**Cost.** That one iteration is judged as the earlier build would have judged it.

**Tried against it.** `bd93a2d` was interrupted or killed at five points of a study with a shut road, on workers and sequentially, and at two points of a
comparison. Each was resumed to its end, and each study's `final/` passed `verify`. The study's digest depends on how many of its runs the earlier build made.
That build's finished study was also reported on, compared with a project and mended.
