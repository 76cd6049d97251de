# `verify` blamed a study that `resume` had mended

**Who found it.** Independent testing of studies' folders.

**How it showed.** It exited with 4 for a file under `final/set-aside`.

**The cause.** It walked the files that were there.

**The fix.** `Folder::check_files` looks only at what the index owns.

**The test.** `verify_goes_by_the_index`, in `crates/cli/tests/end_to_end/finished_studies.rs`.

**The cost.** None.
