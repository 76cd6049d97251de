# How does a cluster stay the same one under other hosts?

This design was replaced by [an id on the command line](cluster-id.md). `211d5a8e` has it.

## The problem

A cluster's id was [a hash of its hosts](disk-identity.md). Each change made another cluster, which had to inherit the files and set the
tombstones aside, and changing back made an old id new again, with its old record and its old disks. Eleven reproducers came of that.

## The choice

**A cluster keeps its id and its catalog. A change of hosts or etcd begins a generation, and only agents of one generation exchange anything or
believe its record.**

- A folder gains an empty file for each generation. Nothing is renamed, and no tombstone moves.
- A generation's id is a hash of the last one's and the new hosts, so each host comes to the same with no vote.
- One pure function of the first hosts' folders says which generation is served. An agent that learns of another ends all its work and starts
  again within its process, so the state machines never see the id change, and its member of etcd lives on.
- An old folder is the first generation of the cluster in its label. That is the whole migration.

## What cannot be known

- **A move from a copy.** New hosts with a cluster's disks see the same whether the old hosts are gone or carry on. If they carry on, their later
  deletions must not destroy the copy's runs, and clients must tell the two apart. So the id is kept only if most of the old first hosts are among
  the new, which leaves too few to carry on. Any other change makes an offshoot, and a late disk that disputes a deletion with it is left untouched.
- **A spell elsewhere from a power cut.** A machine that was off while its cluster left an operator's etcd has a disk and a record that agree. Alone,
  it sees just what it would if the others had died. So it [says only what holds in both cases](#a-record-that-nobody-vouches-for).
- **A new host that never came from the last host of another cluster.** Two hosts that add a third have the same disks as two strangers in a cluster of three. Only the
  silent disk could tell, so declaring it dead [decides nothing](bugs/declaring-the-awaited-host-dead-hides-every-run.md).
- **Whether an earlier release used an id again.** So the tombstones that it set aside are never put back. They only keep disks and adoptions out.

## What was weighed

| option | why not |
|---|---|
| Draw the first id at random | Two hosts of three that lose their disks would draw another, and disown the third. So would a cluster whose backup is restored |
| One id through every change, with all tombstones shared | Copy the disks, delete a run on the old cluster, then add its machines to the new: the run is destroyed |
| Obey a late tombstone once most of the old hosts have joined | The same loss |
| Start the process again | Most of etcd's members would die just after it had formed |
| Take no run until all the first hosts are up | Built first. A kept test showed two hosts with strangers' disks unable to work without the third. Such runs now go to an interim generation, which joins whichever is decided |

Two more wrong guesses were caught by tests. An offshoot's deletion first held for any older disk, and destroyed a run that had stayed at home when
the other disks came back. And a probe that a cut-short union left behind made the next take two folders for one.

## A tie

Half of the hosts may return from an offshoot to the other half. The old generation used to win, and so undid the offshoot's work. To let the offshoot
always win is as wrong: one of two hosts with a mistyped list makes an offshoot, while the other carries on. So the catalogs' ids, deletions, GVTs and cancels decide.
The offshoot wins if only it has worked, if neither has and it has several hosts, or if both have worked and the old folders can join it. Otherwise the old one stays, as it
does while any of its agents has served throughout. The losing side's folders are left whole, for `adopt`.

An offshoot of fewer than half still loses. It cannot be told from a trial on one disk, whose deletions must not count at home.

## A folder that cannot join

One disputed deletion, or a lost tie, kept a whole folder out, and with it the only copies of runs that nobody disputed. Now **a run that both sides keep can be read from any related folder.**
Its files are linked into the home before the agent serves, and the folder itself is never changed.

| option | why not |
|---|---|
| Let the folder join, and obey the deletion | It destroys a run that stayed at home, as the wrong guess above did |
| Move all but the disputed runs | The folder is then of no use to the other side, which may be carrying on |
| Take the other runs' entries too | A later entry from the other side may name pieces that never come |
| Adopt the runs unasked | It needs a coordinator, and marks the home as another cluster's |

These were weighed by reading. Pieces are named by their content, so they can do no harm. Manifests come too, unless the folder's entry shows work that the cluster's lacks. Runs that only the folder knows still need `adopt`.

## A record that nobody vouches for

The first guess was that a lone machine must either believe the record in an operator's etcd or wait for the hosts, which would end the use of a minority.
To replace the record would do neither, but would cost every unfinished run its GVT whenever one machine boots first.

It now keeps the record, and answers as if that were new: 503 for an unknown run, an incomplete list, and no GVT for an earlier run that is unfinished. A
cluster that keeps its id takes most of its first hosts along, so half of them include one that knows. Their word ends the doubt, and so does that of an agent
which has had it, or a declaration that the rest are dead.

That was built first, and two kept fault tests failed: the black-box story `manifest`, and `a_command_that_never_saw_the_lost_manifest_reports_no_earlier_gvt`.
In both, one host of three starts just after the others have died, and must give the list and the GVT. So for those two answers any one first host now suffices, since a change
of etcd needs them all. What is left is a host that was also out of the list meanwhile, or has lost its disk since. It sees just what the host in those tests sees, so
no design passes them and mends that. It is kept as the known issue `left-out-host-believes-a-record-left-in-an-operators-etcd`. To delete `has_heard_a_host` would choose the other way.

## What it costs

Each agent asks the first hosts a few times as it starts, and every 2 s while it has no coordinator. An agent with an empty disk starts twice in a cluster
whose hosts have changed. An offshoot waits up to 3 s for the old hosts.
