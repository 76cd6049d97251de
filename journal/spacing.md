# How do copies stay half the list of hosts apart?

## The problem

The guide tells an operator without zones to list neighbours together, since copies lie half the list apart. Only one function knew that: the one that pairs an epoch's members.
It held for a calm run on every machine, and for nothing else. [Queued runs](bugs/runs-that-queued-keep-both-copies-on-neighbours.md) and [repairs](bugs/reboots-put-both-copies-on-neighbours.md)
made pairs of neighbours, and nothing ever looked at a pair again.

## The rule

Any two copies of a piece lie at least `hosts / copies` places apart. The options for each of those words were weighed by reading.

| option | why not |
|---|---|
| Count places among the machines that are up | With the fourth and fifth of ten down, the pair (2, 7) is 3 apart of 8, and would be moved though no rack has changed |
| Divide the whole list, whoever is up | With the last of ten down, the fifth has no partner, and all its pieces need two new copies when one is urgent |
| Count the machines that joined towards the length | Two joins would make every pair of a hundred too near, and move all the data |
| Measure round the list, as a ring | Each machine would have one possible partner. The first and the last share no rack |
| Make each stretch of the list a zone | The two machines on either side of a border are neighbours |
| **Places of the whole list, and the length of the hosts that can keep copies** | Built |

So a failure only eases the rule, and a join leaves it alone. Every machine that can keep copies has a group that meets it, since places are at least as far apart as ranks.
A return tightens it again. A new group therefore keeps the distance of the whole list where it can, and is not moved a second time.

## Where it is held

`Spacing` is the rule, and `Keepers::regroup` is the one function that says where pieces belong.

- **A run at rest** that lies too near is in breach, like one that lacks a spare manifest. It counts in `tidewarp_runs_to_repair`, and an ordinary restatement parts it. That covers what earlier releases left.
- **A run at work** must not wait for its end, since its published rows are as easily lost. Each member needs a partner among the members, and the epoch seats further ones if it must.
  If the partners were down when it began, it restarts at a checkpoint to take them in, as it does for a zone.
- **The queue** hands out machines in the order 0, 5, 1, 6, so an allotment of two is a pair, and needs nobody else. With seats alone, such a run would have had four members, and been ended by the loss of any.
- **The scenario** has no group, so its keepers must include one that is far enough.

Different computers come before distance, and the two can conflict: with four agents that take turns on two computers, the middle ones have no partner that is both.
A group moves only to a strictly wider gap, so repairs come to rest.

## What we had missed

Independent testing found four more ways to near copies within half an hour. Each was a place where zones had a rule and the list had none, or the two were told apart wrongly:
[a partner that stood by](bugs/one-reboot-leaves-a-run-at-work-with-near-copies.md), [a sick partner](bugs/run-that-leaves-out-a-host-keeps-copies-on-neighbours.md),
[a full disk](bugs/freeing-takes-the-far-copy-off-a-full-disk.md) and [a drained machine's zone](bugs/machine-that-once-named-a-zone-turns-the-distance-off.md).

## Sick and full hosts

A run at work used to keep near copies while a whole half of the list was too sick to simulate. Such a machine can still keep copies, and zones already used it so. `JobContext::is_needed_to_keep` now says the same of the list:
a sick machine becomes a member with no workers if the healthy ones lie too near by themselves. `hosts_that_are_too_sick_to_work_keep_the_far_copies_of_a_run_at_work` destroys the healthy half, and demands that no piece is lost.

A full host is another matter, and there no fix is possible. Of ten hosts, only the tenth lies five places from the fifth. If the tenth takes no writes, the fifth's new pieces can be four places away or nowhere. So the rule counts the hosts that can keep copies,
a new group keeps the whole distance wherever it can, and the rest are parted once there is room.

## What it costs

- An allotment spans the list, so its frames cross racks where they did not. A run on every machine is placed as before.
- An allotment that is no multiple of the copies may have a member more, or two with three copies.
- The first start on disks of an earlier release copies each piece that lies too near once, and frees the old copy.
- A slow or sick disk is given pieces if no other is far enough from the holder that is left.
