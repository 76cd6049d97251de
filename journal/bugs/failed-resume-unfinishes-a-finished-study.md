# A failed `resume` left a finished study unfinished

**Found by** independent testing of studies.

**How it showed.** A file under `runs/` had decayed. `resume` exited with 3 and wrote `study.json` as stopped, so `measure` refused the study. `verify` had passed it.

**Cause.** Going through a study again wrote its state as if it were new.

**Fix.** A finished chain's folder drops any write over an intact output, and its study notes no other state. `verify` reads `runs/`.

**Test.** `a_resume_that_fails_leaves_it_finished` in `crates/cli/tests/end_to_end/finished_studies.rs`.

**Cost.** `wall_s` in `study.json` no longer counts later commands that only mend.
