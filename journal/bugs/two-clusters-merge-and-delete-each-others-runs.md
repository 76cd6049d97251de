# Two clusters with the same credentials merged

**How it showed.** A machine that one cluster had lost came back in another. The first then listed the second's run, and deleting it
there destroyed it in both.

**The cause.** Nothing named a cluster. Whoever had the certificate was taken in, and tombstones spread to every disk in reach.

**The fix.** A cluster's id is a hash of its first five hosts, which already must not change while any agent runs, and of its name in an
operator's etcd. An id that is drawn at random would have to be agreed before there is an etcd, and kept through the loss of any disk.

- The greeting on a link carries it, and so does each request between agents. A client sends it to agents that it has only learnt of.
- A client of a supervised etcd names its cluster in the TLS handshake, which earlier builds ignore.
- The relay's greeting already has the record's lineage, and etcd's peers have an id of their own.
- A disk has a label. When it starts in another cluster, its tombstones are set aside until it returns. It keeps its runs, since a cluster
  whose hosts have changed looks just the same. Before it offers them, it asks the other hosts what its old cluster had deleted, and applies
  that to itself alone.

**The tests.** `crates/cli/tests/cluster/two_clusters.rs`.

**The cost.** With an operator's etcd too, agents whose first five hosts differ no longer work together. A disk that has moved delays its
agent by up to 15 s. When the first five hosts change, the ids of deleted runs can be used again, and a disk that missed a deletion shows that run
again if it starts over 15 s before every disk that knows of it. A disk that moved before this build had once labelled it [was taken to be at home](unlabelled-disk-brings-its-tombstones.md).

**Tried against it.** One of three hosts was replaced while a disk had missed a deletion, with disks, with `--store` and with an operator's etcd, and
the old disk's agent was killed as it started. With the first two [the run came back](deleted-run-returns-when-hosts-change.md), which is mended but for a known issue.
Reading found that [a full disk could not move](full-disk-cannot-change-hosts.md). Disks that come one at a time, or come back together, delete nothing. No Slurm jobs were run.
