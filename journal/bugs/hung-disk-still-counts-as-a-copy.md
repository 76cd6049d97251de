# A disk that hung for good still counted as a copy

**Who found it.** Independent testing of saving.

**How it showed.** Two minutes after a disk hung, 17 of 26 parts were on one working disk, and `tidewarp_runs_to_repair` was 0.

**The cause.** Only a scrub could withdraw copies, and that hung too. An idle agent wrote nothing, so nothing was timed.

**The fix.** An agent claims no copies while its disk is hung or unreadable, and [tests it](../sound-disks.md) when a scrub is late. The parts had their copies after 22 s.

**The test.** `a_disk_holds_no_copies_while_it_hangs` in `crates/engine/agent/src/disk_tests.rs`.

**The cost.** A hang of over 17 s has the disk's runs copied again.
