# A deletion that a disk refused was never finished

**Who found it.** Independent testing of saving and repair.

**How it showed.** Two minutes after the disk was mended, it still served the deleted run's pieces.

**The cause.** Failed removals were ignored.

**The fix.** `remove_runs` gives the runs that it could not clear, and they are tried again as after a failed listing.

**The test.** `a_deletion_that_the_disk_refuses_is_left_to_do`, in the agent's tests of its store.

**The cost.** A disk that stays read-only is tried again and again.
