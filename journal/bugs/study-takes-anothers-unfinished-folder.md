# A study is reported on from another study's unfinished folder

This bug is open. It is what is left of [a wider one](study-takes-anothers-results-folder.md).

**How it shows.** A finished study's `final/` was replaced by that of a study that had been stopped. `report` exited with 0, and Python gave the other's trips.

**The cause.** Only a folder with a finished summary is held to `chain-record.json`.

**The reproducer** is `testing/known-bugs/saving/study-takes-anothers-unfinished-folder`.
