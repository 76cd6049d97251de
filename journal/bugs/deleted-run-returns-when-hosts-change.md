# A deleted run came back when the hosts changed

**How it showed.** A disk had missed a deletion, and then one of the first five hosts was replaced. If that disk's agent started before those that
knew of the deletion, the run was listed again, and stayed. `salvage` could take it too.

**The cause.** To [keep clusters apart](two-clusters-merge-and-delete-each-others-runs.md), a disk sets its tombstones aside under another list of hosts.
They were asked for only in an agent's first 15 s, and not at all if it crashed in those.

**The fix.** A disk notes where it came from. Once most of the first five hosts say that theirs came from there too, the cluster is taken to be that one, and the
tombstones hold again. If a disk is only coming back, all five must say so, since the others may hold a run that was deleted as a stray elsewhere.
A disk that came alone drops its note, so that strays never add up. `salvage` applies tombstones that were set aside to the disks that are still in their cluster.

**The tests.** The last three in `crates/cli/tests/cluster/two_clusters.rs`, of which two guard against deleting too much, and
`it_is_not_a_deleted_run_after_the_hosts_have_changed` in `crates/cli/tests/cluster/salvaging.rs`.

**The cost.** One more request between agents. A cluster most of whose first disks are at once replaced by another's takes on that one's deletions,
even of a run of its own with the same id. One with fewer of the old disks is another cluster, where a disk that missed a deletion and starts first still shows the run.

**Tried against it.** It could [delete a run that it should not](inherited-deletions-destroy-a-kept-run.md), in two ways. Deletions are now inherited
only once, by the disks that make up the first majority.
