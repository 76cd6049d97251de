# A study is reported on from another study's unfinished folder

This was what was left of [a wider one](study-takes-anothers-results-folder.md).

**How it showed.** A finished study's `final/` was replaced by that of a study that had been stopped. `report` exited with 0, and Python gave the other's trips.

**The cause.** Only a folder with a finished summary was held to `chain-record.json`.

**The fix.** A run enters the record only once its folder is finished, so `report` and Python now refuse an unfinished folder under a recorded name.

**The tests.** `a_study_is_not_reported_on_from_another_studys_folder` and, in Python, `test_another_runs_folder_is_not_taken_for_a_studys_own`.

**The cost.** A study's own folder that has lost its summary, or is half mended, is refused too until `resume` has mended it. It can still be read by its own path.

**Tried against it.** A study's `final`, and a comparison's `base` and `project`, were each replaced by another's with no summary or a stopped one. `report` refused all six. A comparison from such a study had the right digest.
