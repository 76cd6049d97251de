# Whose is a disk?

## The problem

A cluster's id is a hash of its first five hosts, so replacing a host looked like moving a disk. Each agent ran a vote to tell which, with eight
kinds of marker file, and the vote decided which tombstones were let loose. Seventeen bugs came of it. Two stayed open and were argued unfixable:
unlabelled disks could destroy a run with the same id, and a deleted run could return. Two clusters on one etcd also shared a record, and so
their deletions.

They were unfixable only because the agent had to act at once, on files that it had already mixed with its own.

## The choice

Files of two clusters are never mixed, and a tombstone never changes cluster.

- An agent uses the folder with its label, or makes a new one.
- `adopt` links files into it. The cluster then finds the runs as it finds those of any late disk.
- A change of hosts relabels the old folder. It needs the word of all the first five, since one that is down may show that the cluster has a history of its own.
- The parent's tombstones filter only the parent's folders. So even disks that wrongly pass for the parent destroy nothing.
- The record names its cluster. An heir replaces its parent's record, and does not believe it.

## What was weighed

| option | why not |
|---|---|
| Decide before the agent starts | One host that is down would keep the others from serving at all, and it needs a second HTTP server |
| Decide later, and restart the agent | Most of etcd's members would die just after it had formed |
| Treat a change of hosts as an adoption | `delete` would not free the space, and an object store would copy everything |
| Inherit tombstones once all five are heard | An unlisted machine may hold the only copy of a run with such an id. A kept test has this case |
| A majority of the first five is enough | Two strangers and one host that is down look just like a cluster that has grown by a host |
| Put the cluster's id in the etcd key | Changing the hosts and changing them back finds a stale record, like a restored backup |

The first version missed a spare that stands in while a host is mended. When the hosts were changed back, the mended host's old disk showed a history,
which vetoed the parent, so the newer runs waited for `adopt`. The outside check found that. Folders that name this cluster as their parent now overrule the veto, and the
cluster's own earlier tombstones hold again.

## What it costs

The ids that the parent had deleted can be used again. A run that is submitted before all of the first five are up makes the cluster a new one,
and the old runs then need `adopt`. If most of the first hosts get another cluster's disks and the rest are wiped, nothing tells that from a change of hosts.

## One build

The code that let two builds share a cluster went at the same time: the count of builds, records written in their oldest version, and cancels
that were left to the disks meanwhile. It had caused 13 bugs. An agent of another build is now one that cannot be heard, and the usual challenge
hands the office to the larger side. The simulator still draws mixed builds, and still demands every promise about data.

Two wrong answers in the list were mended simply. A manifest notes the time of its submission, which orders runs of records that never met.
A record remembers the unlisted machines that coordinated before its census.
