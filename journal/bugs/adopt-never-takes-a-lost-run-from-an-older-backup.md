# `adopt` never took a lost run from a backup with an earlier manifest

**Who found it.** Independent testing of the operator's tools.

**How it showed.** All of a run's files were lost, and `adopt` of a backup exited with 3 each time.

**The cause.** It needed the published manifest to tell the backup's run from a namesake, and that was the very file that was lost.

**The fix.** If a run has stopped for a loss and its published manifest cannot be had, it needs all that a folder has of the same submission, which the folder's catalog shows. Otherwise a folder's other manifests are called needless only after a look at the published one.

**The test.** `test_a_backup_is_called_needless_only_once_the_cluster_has_what_it_had_lost` in `testing/operations/test_orders.py`.

**The cost.** None.
