# A calibration inherited its study's deadline

**Found by** independent testing of studies.

**How it showed.** A calibration gave 5,904 trips in place of 5,804, because a deadline had once lowered its study's limit of iterations.

**Cause.** The deadline's limit replaced the user's in the study's purpose.

**Fix.** The purpose keeps the user's limit too. Calibrations, a smaller `--gap` and `--recompute` go by that.

**Test.** `a_deadlines_limit_binds_no_later_work` in `crates/cli/tests/end_to_end/finished_studies.rs`.

**Cost.** An earlier release's study has lost the user's limit, and keeps the deadline's.
