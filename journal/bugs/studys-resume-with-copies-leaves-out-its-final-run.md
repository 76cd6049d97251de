# `resume STUDY --copies 3` left the final run with two copies

**Who found it.** Independent testing of the fixes to commands.

**How it showed.** The command exited with 0. The earlier loadings had three copies, and the run with the study's results had two.

**The cause.** `Chain::set_copies` had its own idea of which runs are with the agents, and left out those with a results folder.

**The fix.** It asks `Record::own_and_shared`, as the reminders do. A copy's `--copies` also passed over the original's runs in silence. It still leaves them alone, and now says so.

**The test.** `test_a_copy_of_a_study_changes_no_run_of_the_original_whose_copies_all_change_together` in `testing/operations/test_adoption.py`.

**The cost.** None.
