# `adopt` passed over a backup that had the only sound copy

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Both copies of a part were damaged, and the agents were restarted. `adopt` took nothing from a restored backup, and said that it could go.

**The cause.** A file was taken for sound by its name, unless this process had found it damaged.

**The fix.** It counts only once this process has read it, or if the backup's file is the very same one. Each survey reads for at most 2 s, and the run is not called "here already" until all is read.

**The test.** `test_a_backup_is_called_needless_only_once_the_cluster_has_what_it_had_lost` in `testing/operations/test_orders.py`.

**The cost.** With a restored backup, an agent reads its own files of the same names once after each start. A file that decays after it was read is still found only by the next scrub.
