# A disk that failed both reads and writes still counted as a copy

**Who found it.** Independent testing of saving, after the fixes for hung and unreadable disks.

**How it showed.** 45 s after every open began to fail, 44 of 129 parts had one readable copy, and `tidewarp_runs_to_repair` was 0.

**The cause.** The disk's test read only what it had just written. When the write failed it passed for a full disk, whose copies count.

**The fix.** A disk that is faulty or suspect is also asked for three saved files. If it can neither write nor give any of them, it claims no copies,
until it can.

**The test.** `a_disk_that_takes_no_writes_holds_copies_only_while_they_can_be_read`, in `crates/engine/agent/src/disk_tests.rs`.

**The cost.** Three short reads every 5 s, on such a disk.
