# A stray disk that was full at its first start brought its tombstones

**How it showed.** It was found by reading [the fix for unlabelled disks](upgrade-drops-or-spreads-deletions.md), and then shown with real agents. An
earlier build's disk from another cluster joined while it was full, got room, took part in a run, and restarted. Its deletions were then believed.

**The cause.** Such a disk is named after its last epoch. It was taken over only as its agent started, so if that failed and it later joined an
epoch, it was named after this cluster's record.

**The fix.** A disk takes no file until it has been taken over, and every write tries that again. Files can still be read and deleted, which is how a
full disk gets the room. An unlabelled disk is first given its former cluster's label, which is an empty file. That mends two more of the kind. A
labelled disk that was read-only kept its agent from starting under other hosts. And a stray that could not note that it had come alone went on saying where
it came from, so that strays could add up to a majority.

**The tests.** `a_stray_that_was_full_at_its_first_start_deletes_nothing_at_its_next`, in `crates/cli/tests/cluster/two_clusters.rs`, which fails on the
old code. In `crates/cluster/node/src/agent/moved_disk.rs`, `a_stray_that_was_full_at_its_first_start_remembers_where_it_came_from` now passes, and
`a_stray_takes_no_epoch_until_it_has_been_taken_over_wherever_that_was_cut_short` makes the disk read-only at each step.

**The cost.** A disk that has moved, or has just been upgraded, and is too full to set its tombstones aside, takes no empty files either until it has room.

**Tried against it.** Strays that were read-only or out of inodes held, with real agents. One whose writes failed at random did not: the draft of a label that could
be neither renamed nor removed counted as a label, so the tombstones stayed and destroyed a run. Only whole names count now, and the test is
`a_label_that_was_half_written_is_no_label`. That case had shown in 5 tries of 13, and then showed in none of 12.
