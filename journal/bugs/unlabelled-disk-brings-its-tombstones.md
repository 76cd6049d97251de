# An earlier build's disk brought its tombstones to another cluster

**How it showed.** A disk with no label joined a cluster that had a run with the id of one that its own had deleted. Its tombstones were taken up
there.

**The cause.** A disk with no label was taken to be at home.

**The fix.** It is now taken to come from a cluster with no name. In an upgrade most of the first hosts say the same, and so they
[inherit](inherited-deletions-destroy-a-kept-run.md) their own deletions. A disk that comes alone, or later, brings none.

**The test.** `an_earlier_builds_disks_keep_their_deletions_at_home_and_bring_none_elsewhere`, in `crates/cli/tests/cluster/two_clusters.rs`. It makes
such disks by removing their labels.

**The cost.** At its first start under this build, an agent may wait up to 15 s for the others.

**Tried against it.** Upgrades from `bd93a2d`, strays among the first hosts, a read-only stray and a full store [broke it in four
ways](upgrade-drops-or-spreads-deletions.md), and the cluster with no name now has one. After that, upgrades of two and three hosts, with a disk
that had missed a deletion, with a host down and with a store, kept both their runs and their deletions, through another restart too. They served
within a second, or within ten with a host down.
