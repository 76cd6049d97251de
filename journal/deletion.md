# Deleting a run

## The problem

Nothing freed a cluster's disks. A study leaves two runs for each iteration, and the only remedy was to remove files by hand.
That does not last: the cluster is built to take any run that it finds on a disk back into its record, and to copy it again.

A deletion must therefore outlive the same faults as a result does. A machine may be away when it is made. etcd may be lost
afterwards. A disk may come back from a backup.

## The options

1. **Only the record lists deleted runs.** After a power cut the absent machine's copy is all that anyone knows, and the run is back.
2. **A last manifest with the outcome "deleted"**, saved by a repair as a cancel is. This needs an epoch for each deletion, with an
   inventory that reads every file which is about to go. It also needs a manifest to copy and room to write it, and the runs that
   people most want to delete are broken ones on full disks.
3. **An empty file on every disk**, which heartbeats spread.

We built the third, and [later](#when-tombstones-filled-the-record) put them all in one file. At first, the record listed the deleted runs. A machine's heartbeats already say what has changed on its disk, and now
say which tombstones it has. The coordinator's answer names those that it lacks. A new record learns them from the same
heartbeat that brings a machine's manifests, so a machine never counts as heard before its tombstones are known.

Every machine gets every tombstone, not only those that hold the run. So any one disk that was present since the deletion
overrules all the old ones. The deletion is acknowledged once as many disks have it as the run had copies.

## Details that matter

- The register has the tombstone before any disk is told, so that a coordinator which has been replaced deletes nothing. A lone
  machine does not wait for that, since its register may be on the disk that is to be freed.
- The tombstone is written first, and a starting agent removes the files of any run that has one. If the disk is too full for
  the tombstone, the files go first.
- A write that was under way can land after its run was deleted. When the agent hears of it, it deletes the run again.
- A run that is running or queued is refused. `delete` could have cancelled it, but a mistyped id would then cost a colleague's night.
- The id is never free again, since a client that repeats an old submission would otherwise bring the run back.

## What the simulator found

Three of 100,000 seeds reported a deleted run that had come back. In each, a power cut had left only old disks in reach, and the list
named the holders of the tombstones as unheard, as it should. The user then deleted the run again, while an earlier question was
still being answered. The check had counted those new tombstones against the old answer. It now takes the tombstones as they were when
the question was asked.

## When tombstones filled the record

At first the record kept every tombstone, at about 20 bytes each. After some 52,450 deletions it was full, and the cluster refused every run for good.
A comparison deletes about 400 runs. The empty files also lengthened every listing of a disk. Dropping a tombstone is safe only if no backup of any disk can ever
return, which nobody can know. So they are still kept for ever, but in one file on each disk.

- **The set only grows, so two are reconciled by their union.** Heartbeats carry its digest, and the latest deletions. If the digests still differ, the two sides
  compare pages of 4,096. We considered sending the whole set, which is a megabyte at 100,000 and would hold up heartbeats, and numbering the deletions,
  which fails because two records can use the same number.
- **A machine counts as heard only once its digest is the coordinator's.**
- **An agent tries again until its disk has all that it knows of.** It used to drop a tombstone that it could not write. If it ends first, the digest of its
  successor differs, and that is told again. Only digests of what is written count towards an acknowledgement.
- **The record keeps 256, as one more copy.** Our first rule let a tombstone go once the machines that were up had it. In seed 50,011,223 both of those then lost
  their disks, and the third came back with the run's files, which nothing would ever have removed. Waiting for every machine met the same end in seed 50,024,104,
  where three disks were destroyed and the fourth was put back from a backup. So tombstones now leave only to make room, once they have their copies. The price is
  that no simulated seed deletes enough runs for one to leave, and only the tests beside `coordinator/deletion.rs` reach that.
- **The record counts those that it has let go.** A new coordinator that finds fewer on the disks in reach takes the census again, and so names the absent hosts.

The test `a_hundred_thousand_deletions_leave_a_small_record_and_overrule_an_old_disk` drives three agents, of which one is away for half of the time.

## What it costs

A tombstone takes about 11 bytes on each disk, and some more of each agent's memory, for ever. The file is written whole for each batch of deletions, since an object store cannot
append. Unlike an empty file it needs room, so a full disk removes the run's files first, and may acknowledge only after more runs have been deleted.

There is no rule that deletes runs by age. A study deletes its own earlier iterations unless it is told to keep them.

## A full disk

A submission used to wait out its patience and then blame "too few machines". It is now refused at once if every machine answers
but too few of their disks take writes, and the reason names them. At first it sufficed that enough answered, and in seed 51,006,720 a cut of a quarter
of a second had a run refused (`full-disk-beside-a-brief-cut`). A disk counts as full only once it has refused a write, so a
run that is accepted can still fill it. After a deletion, a full disk is tried again at once.
