# When does another cluster's deletion hold here?

## The problem

[A cluster keeps its etcd for life](cluster-id.md), so a move to another and back is two adoptions. `adopt` carried cancels and holds but no deletion, and a deleted run was listed again.
So was one that was adopted from an old disk before the machine that knew better had come. `211d5a8e` kept both deleted.

## The options

These were weighed by reading.

| option | why not |
|---|---|
| Merge the tombstone, as within a cluster | It names only an id. It would delete a run that was submitted anew under that id, or held since |
| Compare the clocks of the deletion and the hold | Two clusters share no clock, and [clocks have failed at this before](order-of-cancels.md) |
| Let the machines merge it, as they do a cancel | A hold that comes between the comparison and the merge would be acknowledged and lost |
| **The deletion quotes the submission and its commands, and the coordinator compares** | Built |

## The choice

A deletion is a command like the others: it supersedes what it had seen. Its item keeps a *witness*, which is the scenario's hash, the submission's stamp, the hold and the commands.
It holds for a run here if those name the same submission, and if the union with this run's commands adds nothing. Where their order is unknown the run stays, as a hold wins elsewhere.
The coordinator compares and deletes in one step, and only under a complete list, since an unheard machine may know of a hold.

- `--keep` leaves no witness. It is one cluster's policy, and a trial's short one must not empty the cluster that adopts from it.
- An earlier release's tombstone has none either. But a cluster uses no id twice, so an entry on one of its disks that missed the deletion serves as one.

## Commands that change nothing

A plain `resume` of a finished run, or a submission that is sent again, was acknowledged and wrote nothing. So `adopt` deleted a run that its user had just asked for. At first only the reference was changed.

| option | why not |
|---|---|
| Enter it as a resumption | It would become a head. A submission that was held up would then get another client's `resume --copies 3` refused, and after eight of them a cancel too |
| Keep only the last few, by a counter | The other cluster's would push out one that it has never seen |
| **Enter it as a *reminder*, which is superseded from the start** | Built. It merges by union, needs no new format, and is on the disks before the answer |

Tries of a submission that quote no ticket share one reminder until one of them succeeds. Otherwise each would give a slow disk more to write before any could be answered.
Each reminder takes eight bytes. From a run's thousandth command on they are not noted, and no adopted deletion holds for it.

## What it costs

A tombstone grows by the run's commands. What a user deletes in a trial is deleted in a cluster that later adopts from that trial; `adopt --dry-run` shows it first.
