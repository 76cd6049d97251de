# The upgrade that labels the disks lost a deletion, or spread another cluster's

**How it showed.** In four ways, all after [the first fix](unlabelled-disk-brings-its-tombstones.md) for disks with no label.

- Three of seven hosts were upgraded, the earlier build deleted a run, and then all were restarted. The run came back.
- With a `--store file://` that was full, the upgraded agents ended as they started.
- Another cluster's disk among the first hosts brought its tombstones along, and they destroy any run with the same id.
- A read-only one did so too.

**The cause.** All such disks came from one cluster with no name, whose deletions were inherited once. A store moved a file by copying it. And a
disk that took no label was taken to be at home.

**The fix.** That cluster is now named after the lineage of the disk's last epoch, which differs between clusters. A host that comes late with the
name that most of the first hosts have is believed, and so is any disk whose record is still in use. A disk that cannot set its tombstones aside
starts without them, and offers them as if it had. A store in a folder renames its files.

**The tests.** `a_host_that_is_upgraded_late_brings_what_was_deleted_meanwhile` and `a_stray_among_the_first_hosts_in_an_upgrade_deletes_nothing`,
in `crates/cli/tests/cluster/two_clusters.rs`, and `an_earlier_builds_disk_that_cannot_set_its_tombstones_aside_starts_without_them`, in
`crates/cluster/node/src/agent/moved_disk.rs`. All but the third way were also run before and after on disks that `bd93a2d` had written.
The second has `a_store_in_a_folder_moves_a_file_without_copying_it`, in `crates/cluster/node/src/os/bucket.rs`, which was seen to fail without the renaming.

**The cost.** A disk that was away while the record was made anew looks like a stray. If most of the first hosts' disks differ in that way, their
deletions are not inherited, and a run that one of them still has [comes back](deleted-run-returns-if-no-host-knows.md). And two clusters that
the earlier build ran from copies of the same disks [can count as one](copied-disks-count-as-one-cluster.md), if neither has begun an epoch under a record of its own.

**Tried against it.** By reading only. A crash between setting the tombstones aside and marking the disk does no harm. One hole was found: a stray
that is full or read-only at its first start takes no mark. If it then becomes writable and joins an epoch, it is named after this cluster's record at
its next start, and the tombstones that it still has are believed. That [has been mended](full-stray-brings-its-tombstones.md).
