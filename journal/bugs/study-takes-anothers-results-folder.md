# A study was reported on from another study's results folder

**How it showed.** With `final/` replaced by that of another study, `report` drew the other's traffic under this one's verdict, and Python's `links()` gave it.
And `resume STUDY/final` of a local study said that every checkpoint was lost, though `resume STUDY` had them.

**The cause.** A results folder in a study was taken on its own: it was held only to its own summary, and looked for data folders only in itself.

**The fix.** `report` and Python hold it to the digest in `chain-record.json`. `resume` refuses it, unless it is whole, and names the study.

**The tests.** `a_study_is_not_reported_on_from_another_studys_folder` and `a_run_in_a_local_study_is_not_resumed_alone` in
`crates/cli/tests/end_to_end/whole_answers.rs`, and `test_another_runs_folder_is_not_taken_for_a_studys_own`. The fix cost nothing.

**Tried against it.** `resume` of a finished study left a foreign `final/links.fgb` in place, since a whole results folder was not reported on again. Now a layer or
a page that is not as it was written is set aside and made again. The test is `a_study_that_is_resumed_replaces_a_foreign_layer`. One that is merely absent is left to `report`.

**Tried again.** `report` refused another's finished `final/`, `base/` or `project/`. It and Python also refused a comparison's two folders when they were swapped, even those that `bd93a2d` and `79c8876` had
written, whose sound studies and comparisons were still read. `resume` refused `final/` through a link, and with `--recompute`. But another's folder
[passed if it was unfinished](study-takes-anothers-unfinished-folder.md). Another's `study.json` or `comparison.json` still changes the report.
