# Another cluster's deletions could destroy a run that was kept

**How it showed.** In two ways.

- A cluster began with copies of another's disks, and both went on. The first deleted a run, and one of its disks later joined the second as a guest.
  The second took up that deletion.
- Two disks went to another cluster and came back. Their run had been deleted there as a stray while one of them was down. That one then removed the
  last copy at home.

**The cause.** A cluster stayed [the heir](deleted-run-returns-when-hosts-change.md) of another for ever, and any later disk from there was believed.
And a disk that had moved asked for the deletions that it had missed even when it was only coming home.

**The fix.** Deletions are inherited once. The first agent to find that most of the first hosts' disks came with its own gathers all their tombstones.
A disk that finds an heir brings none. A disk that is coming back does not ask what it missed.

**The tests.** `a_cluster_that_began_with_anothers_disks_does_not_take_its_later_deletions` and
`a_disk_that_comes_back_keeps_the_run_that_was_deleted_as_a_stray_while_it_was_down`, in `crates/cli/tests/cluster/two_clusters.rs`.

**The cost.** If every host's disk had missed a deletion, a later disk no longer undoes the run's return. [Nothing can
tell](deleted-run-returns-if-no-host-knows.md) that case from the first above.

**Tried against it.** For labelled disks, the order in which heirs and latecomers decide was only read, and no fault was found. To inherit only once
[lost a deletion](upgrade-drops-or-spreads-deletions.md) in an upgrade by machines, where the former cluster does live on.
