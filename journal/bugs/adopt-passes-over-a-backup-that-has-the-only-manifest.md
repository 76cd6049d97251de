# `adopt` passed over a backup that had the only manifest

**Who found it.** Independent testing of the operator's tools.

**How it showed.** A run had had a new manifest since its backup, and every copy of that was lost. `adopt` said that the backup could go.

**The cause.** Manifests that were no further on than the run's entry were taken to add nothing.

**The fix.** If a run has stopped for a loss and its published manifest cannot be had, it needs all that a folder has of the same submission, which the folder's catalog shows. Otherwise a folder's other manifests are called needless only after a look at the published one.

**The test.** `test_a_backup_is_called_needless_only_once_the_cluster_has_what_it_had_lost` in `testing/operations/test_orders.py`.

**The cost.** One fetch of a manifest for each such run.
