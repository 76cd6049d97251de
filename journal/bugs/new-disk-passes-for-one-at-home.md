# In a slow upgrade, a new disk passed for one at home, and a deleted run returned

**How it showed.** Five hosts were upgraded from `bd93a2d`. One had missed a deletion with its whole record, one had a new disk, and one was late. The others took a run, and lost their record in a power cut.
When the late host came, three of five knew of the deletion, and yet the run was listed and copied to all five. It was what was left of a case that [broke the fix for unlabelled strays](unlabelled-strays-pass-for-an-upgrade.md).

**The cause.** A labelled disk with a run from before the present record counted as at home, so the unlabelled ones were taken for strays, which spare every listed run.

**The fix.** While an unlabelled disk waits for its fellows, it notes each record that the cluster has, and tells them. A run that was submitted under one of those makes no disk one at home, and none of their deletions touches it.

**The test.** `an_upgrade_keeps_a_deletion_though_the_record_under_which_a_new_disk_took_a_run_is_lost` and `an_upgrade_spares_a_run_that_took_a_deleted_id_before_most_disks_were_there`, in `crates/cli/tests/cluster/two_clusters.rs`. Both fail at `442a910`, and the reproducer now passes.

**The cost.** An empty file `waited-under-LINEAGE` for each such record, a field in the answer to `GET /origin`, and a query on `GET /native`. Earlier builds pass over all three.

**Tried against it.** Five real hosts were upgraded slowly from `bd93a2d`, with a new disk, a missed record and a deleted id that was used again. They had one power cut or two, a run deleted meanwhile, a long wait, and the late host
coming with a restart of all. Each deletion held, and each other run stayed. Two strays that came slowly, through one cut or two, spared the run of a third host. But they [destroyed one that only an unlisted machine had](strays-destroy-an-unlisted-machines-run.md).
