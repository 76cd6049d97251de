# A disk that could read none of its saved files passed its test

**Found by** independent testing of saved data.

**How it showed.** 45 s after a reader met the fault, 59 of 129 parts had one readable copy, and no repair was due.

**The cause.** The test heeded its samples only if its write had failed too. What it had just written came back from memory.

**The fix.** It fails if two samples cannot be read, and none can.

**The tests.** `a_disk_fails_its_test_if_it_gives_back_only_new_files` in `crates/engine/agent/src/task/tests.rs`.

**The cost.** None seen.
