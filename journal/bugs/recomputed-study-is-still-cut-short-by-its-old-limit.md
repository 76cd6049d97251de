# A recomputed study was still cut short by its old limit

**Found by** independent testing of studies' folders.

**How it showed.** `resume --recompute --iterations 14` left the way out of gridlock at iteration 2, and ended with another digest than a new study's.

**Cause.** A study notes each iteration that was once to be its last, so that `verify` makes the same runs. Starting again dropped a deadline's limit, but not those notes.

**Fix.** `Study::as_asked` is the user's options alone, and a chain that starts again takes that. So does a calibration.

**Test.** `a_study_that_is_made_again_or_taken_further_keeps_nothing_of_its_old_loading`, in `crates/cli/tests/end_to_end/renewed_folders.rs`, demands the purpose of a fresh study.

**Cost.** None.
