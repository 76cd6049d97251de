# `--recompute` ruined a comparison whose study had moved

`resume --recompute` emptied a comparison's record at once, with the two runs that it had copied from the study. Without the
study's folder it could then never be resumed.

Those two runs are now kept if their copies are intact. The emptied record is written only when the first run has its inputs and
is about to start. The test is `a_comparison_is_computed_again_without_its_study`.

**Tried against it.** `resume --recompute` of a study was killed at about 90 points, and each time `resume` finished it. A stop
just before the last loading of a local study [broke it](recomputed-study-cannot-be-resumed.md). A study of `bd93a2d` was computed
again.
