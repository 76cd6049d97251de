# A kill as `final/` was begun made `resume` refuse the study

**Who found it.** Independent testing of studies' folders.

**How it showed.** `resume` exited with 2, since `final` was in the way.

**The cause.** A folder with only the draft of its index was taken for someone else's.

**The fix.** A folder that holds only drafts is vacant.

**The test.** `a_last_loading_that_was_killed_as_it_began_is_not_in_the_way`, in `crates/cli/tests/end_to_end/finished_studies.rs`.

**The cost.** None.
