# Old disks take back a run's copies

**How it showed.** The tester of histories gave a running run three copies. After a power cut two of three hosts had older disks, and the run
finished before the third returned. It kept two copies, with nothing to repair. `9ef12375` does the same.

**The cause, by reading.** A finish counts as a decision, and `Item::merge` keeps the whole of the later decision. So the late disk's number is
gone before the coordinator's `revise` sees it.

**The fix.** [Only commands write settings](../order-of-cancels.md), and those merge apart from the rest of the entry.

**The tests.** `only_a_command_with_settings_takes_back_copies_or_a_hold` in `crates/engine/catalog/tests/catalog/commands.rs`, and the simulator's rule on settings.
