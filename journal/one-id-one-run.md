# How does a run's id keep its meaning?

## The problem

Five losses and wrong answers came from judging by a name: a run by its id and scenario, a deletion by one disk's manifests, and a record by
the cluster's id, which is [a hash of its hosts](disk-identity.md) and so comes back when they do.

## The choice

**An id names one run for good, and a folder is called needless only by the machine that has compared its files.** These rules will still be
needed once a cluster has one id for life, which is the cure for the rest.

- A deleted id stays barred under other hosts.
- A checkpoint that contradicts the published one is neither adopted nor started from.
- A relabelling can be taken up after any step, and empties any record that the cluster left under its new id.

## What was weighed

| option | why not |
|---|---|
| Add the model's version to a history's id | It is in every piece's name, and older runs noted no version |
| Let the parent's tombstones be the heir's | Disks that wrongly pass for the parent could then destroy a run. A bar on submissions destroys nothing |
| Have the coordinator compare the files | It would be sent the name of every piece for each `runs` |
| Demand every old file in the home | A run that goes on deletes its old state, so it would never count as adopted |
| Let an undecided agent take no office | One host that is down would keep the cluster from taking runs |

The first version asked only the machines with a manifest. A disk that had lost its manifest, and had the only copy of a part, was passed over.
