# A study's copy was stopped by its original

**Who found it.** Independent testing of studies' folders, after the cure of chains.

**How it showed.** With both taken further at once, the slower said that its input was gone, though its folder had it.

**The cause.** The copy asked the agents once, and then relied on a run that the original was free to delete.

**The fix.** A copy sends its own tables for every run that it shares.

**The test.** `a_copy_relies_on_none_of_the_originals_runs`, in `crates/cli/tests/end_to_end/busy_folders.rs`.

**The cost.** Those tables are uploaded.
