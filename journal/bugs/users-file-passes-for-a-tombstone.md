# An agent took a user's file for a tombstone, and removed it

**How it showed.** By reading: a `2024-1.deleted` in `saved/` was taken for the tombstone of a run, and removed once that was merged with the rest. Like names passed for pieces, manifests and absent holders.

**The cause.** Names were parsed leniently, as [an epoch's](agent-removes-a-file-like-an-epochs.md) had been.

**The fix.** Only the exact spelling of each counts.

**The test.** `nor_does_a_users_file_pass_for_a_runs`, in `crates/engine/checkpoint`.

**The cost.** None.

**Tried against it.** Real agents had 19 files of a user's on each disk, named nearly like marks, tombstones, pieces and manifests. They were upgraded from `bd93a2d`, deleted a run, changed their hosts and finished another. Every file stayed, and the list of runs was right.
