# The calibration of an earlier release's study reported a fit that `assign` did not give

**Found by** independent testing of studies' folders.

**How it showed.** It reported 296 and 288 vehicles on two links, and the `assign` that it told the user to run gave 576 and 194.

**Cause.** `calibrate` kept the study's edition of the rules, while the scenario that it writes names none. `compare` had its own line to clear the edition.

**Fix.** Both take their scenario from `StudyRecord::scenario_for_sequel`. That alone would have left round 0, which is the answer if no round fits better, with the old routes. So the command decides once whether `assign` would give the study again, and otherwise finds round 0's routes afresh. That also covers a study that began `--from` another, or was cut short.

**Test.** `a_calibration_does_not_depend_on_how_its_study_was_made`, in `crates/cli/tests/end_to_end/renewed_folders.rs`.

**Cost.** One more equilibrium for the calibration of such a study, among up to seven.
