# Who says which cluster this is?

## The problem

Agents [guessed what a new list of hosts meant](generations.md) from whichever disks answered: an heir, an offshoot, a tie, or an interim until the rest came. Three rounds of fixes had left
about 1,600 lines of rules, which the simulator never ran, and these wrong answers:

- An adoption while a host was awaited brought back a deleted run, and gave 404 for a newer one.
- An interim denied a run that a guest held, and could take an id that absent disks had used.
- A host that was left out believed a record that its cluster had left in an operator's etcd.
- An abandoned interim barred the cluster from its etcd for good.
- A tie did not see work on a run that the other half had deleted.

The disks cannot tell a move from a copy, or a new host that never came from the last host of another cluster. The operator can.

## The choice

**The id is `--cluster-id`, or else the hash that a cluster always began with. Disks never decide it.**

1. An agent serves the folder with that id, or makes one. Any other is foreign. Of two with the id, the home is the last served of those that have runs, and then the one whose catalog is further on.
2. Agents work together, and share a supervised etcd, only if both their ids and their first five hosts agree.
3. A cluster keeps its kind of etcd and its name there for life, so it leaves no record behind. An agent exits if its home says otherwise.
4. The catalog names every machine, listed or not, until it is drained or declared dead. A new record awaits them all.
5. Under an id that is not the hash, the list is incomplete until some disk shows that cluster's catalog.

So no agent waits to learn who it is, and a change of hosts is only a power cut.

## What was weighed

| option | why not |
|---|---|
| One durable log, in etcd 3.4.23 | With one old disk and one late host, three runs of three gave "running" at two members and "cancelled" at the third, and all went on serving |
| The same with the crate `raft` 0.7.0 | Three members committed different entries under one term and index |
| Larger quorums | To bear one old disk, a cold start must hear 3 of 3 voters, or 4 of 5 |
| A random id | Two wiped disks of three would draw another, and disown the third |
| A vote in the agents' memory, in place of etcd | It would save about 1,700 lines, but mends no wrong answer, and nobody has checked its liveness |
| Exit whenever the disk has another cluster's runs | Disks that are brought for `adopt`, and Slurm jobs on shared scratch disks, must still start |

The first two were run, and the rest weighed by reading.

## What the first plan missed

- **"Some disk shows the catalog" was true as soon as the new hosts had saved a run of their own.** So the catalog has one item, `first-hosts:ID`, which only an agent under the hash, or on an
  earlier release's folder, can bring about. A new record awaits it like a machine, and so `--dead` lets a new cluster have any id.
- **A new host without the option could have taken a supervised etcd's record,** and barred the rest. So the id is part of the name by which supervisors know each other, but not of the voters that they save.
- **Reclaiming a record could not go.** An earlier release's record names no cluster that is still known, and a stranger may take a key that is missing. Since a cluster never leaves its etcd, any disk
  that is not empty proves the right. That replaced five fields.
- **An adoption that is retried while machines restart** could go by the one disk that missed a deletion. Now that the catalog names every machine, it waits for those that may know.

## What independent testing found

- **A run that was here already gained no commands.** A return from another etcd, or a machine that came late, lost a hold, and `--keep` then deleted the run. Commands merge by union, so `adopt` now takes them, and
  calls no run here already before it has. [A deletion crosses too](adopted-deletions.md), if it had seen every command.
- **A backup beside `saved` was served,** since it has the same turn. The catalogs now break the tie.
- **A host that was down during the upgrade was never entered.** All the listed hosts now are, with `first-hosts:ID`.

## What it costs

A change of hosts needs the option, and a removed host a drain or `--dead`. A change of etcd needs `adopt`. A disk that missed the making of an offshoot under `211d5a8e` is foreign.
An earlier release's catalog does not name the hosts, so one that is removed in the very upgrade is not awaited. The catalog has one more item for each host.
