# `cancel` of a finished study's copy cancelled the original's runs

**Who found it.** Independent testing of the fixes to commands.

**How it showed.** After `cp -r study copy` and `tidewarp cancel copy`, each of the original's runs had a cancel in force, which overtook the original's own commands.

**The cause.** Only `resume` noted that a folder was a copy, and `cancel` went by that note. It came with [the reminder that `cancel` sends](cancel-of-a-finished-folder-does-not-keep-its-run-from-adopt.md).

**The fix.** One function, `Record::own_and_shared`, says which runs are a folder's own, and it looks at the folder as well as the note. The others get [a plain reminder](resume-of-a-moved-study-does-not-keep-its-runs-from-adopt.md).

**The test.** `test_a_copy_of_a_study_changes_no_run_of_the_original_whose_copies_all_change_together` in `testing/operations/test_adoption.py`.

**The cost.** None.
