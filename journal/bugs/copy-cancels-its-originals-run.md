# A study's copy cancelled and changed its original's runs

**Who found it.** Reading the code, as a lead.

**How it showed.** `cancel` on a copy stopped the original, which was at work. `resume --copies` on it changed the copies of the original's runs.

**The cause.** Only deletion and release asked whether a run was shared. A copy also went on with the original's unfinished run, so its settings and
its Ctrl-C reached that.

**The fix.** `cancel` and `--copies` pass over shared runs, and a copy makes an unfinished one anew under its own id.

**The test.** `a_copy_neither_cancels_nor_changes_its_originals_runs` in `crates/cli/tests/end_to_end/studies_on_clusters.rs`.

**The cost.** A copy repeats one run. So does a folder that was moved to another file system, and a run that its killed command left going must be
cancelled by its id. A copy of an earlier release's folder is still not recognised, since that noted no home.
