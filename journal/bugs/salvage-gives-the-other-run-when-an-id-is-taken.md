# `salvage` gave another cluster's run with the same id, in silence

**Who found it.** Independent testing of the operator's tools.

**How it showed.** `adopt` refused a run whose id was taken, and advised `salvage`. That copied the present cluster's run, and said that nothing was missing.

**The cause.** `salvage` prefers the cluster that more of the disks have served. It dropped the other's manifests with no word, and nothing could choose them.

**The fix.** It names each other cluster that has a run with the id, and takes `--from` as `adopt` does. The advice of `adopt` has that option.

**The test.** `salvage_names_another_clusters_run_with_the_id_and_can_be_told_to_take_it`.

**What it cost.** Each copy of the run's manifests is read, and not only one.
