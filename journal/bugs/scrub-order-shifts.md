# Decay could go unseen for nearly two passes

**Who found it.** A review of the code that keeps saved data.

**How it showed.** By reading.

**The cause.** A pass began at a position that depended on the number of files, so one new file could move another from its start to its end.

**The fix.** Every pass of a process begins at the same file.

**The test.** `every_pass_reads_the_files_in_one_order_as_others_come` in `crates/engine/agent/src/disk_tests.rs`.

**The cost.** None.
