# Parts whose reads hung counted as copies for ever

**Who found it.** Independent testing of saving, after the fixes for hung and unreadable disks.

**How it showed.** After 170 s none had been copied, while a new small file could be written and read.

**The cause.** No read of a saved file was timed.

**The fix.** The test that a late scrub calls for reads saved files, others each time, and it is timed.

**The test.** `a_disk_holds_no_copies_if_only_its_old_files_hang`, in `crates/engine/agent/src/disk_tests.rs`.

**The cost.** If only a few of many files hang, it takes many tests to meet one.
