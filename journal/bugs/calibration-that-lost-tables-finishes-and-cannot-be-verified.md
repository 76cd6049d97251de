# A calibration that had lost tables finished, and could then be neither verified nor resumed

**Found by** independent testing of studies' folders.

**How it showed.** Tables under `runs/` were deleted while it was stopped. `resume` exited with 0, then `verify` with 4, and a second `resume` with 3.

**Cause.** Lost tables were made again only when a later run read them. The check at the end looked at nothing, since the chain was not yet marked as finished.

**Fix.** Before any chain finishes, it makes again each copy that its record lists and its folder lacks. A lost copy of the study's last iteration is taken from the study again.

**Test.** `stopped_work_that_has_lost_its_tables_is_whole_once_it_has_finished`, in `crates/cli/tests/end_to_end/renewed_folders.rs`, for all three kinds of work on a study.

**Cost.** The folder's tables are read and hashed once more at the end. That was not timed.
