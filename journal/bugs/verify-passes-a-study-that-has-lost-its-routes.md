# `verify` passed a study that had lost its routes

**Who found it.** Independent testing of studies' folders.

**How it showed.** It exited with 0 though `routes/` was empty.

**The cause.** It walked the files that were there.

**The fix.** `Folder::check_files` goes by the index: what is listed must be there, but for reports and timelines.

**The test.** `verify_goes_by_the_index`, in `crates/cli/tests/end_to_end/finished_studies.rs`.

**The cost.** None.
