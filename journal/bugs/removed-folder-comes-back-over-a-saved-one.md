# A removed folder came back in place of a saved one

**Who found it.** The reproducer of `finished-study-not-durable`, which began to fail in a third of its tries once the town's study wrote other
tables.

**How it showed.** On ext4 with no journal, a power cut just after a study had finished lost `final/link_stats`.

**The cause.** Removing an earlier iteration did not sync `runs/`. Its entry stayed on the disk, and named an inode that a later folder had been
given. The file system's repair kept the wrong one of the two names.

**The fix.** Every removal by a folder's writer syncs the folder that it was in. That alone still lost files in the seventh try, since the removed
folder claimed its blocks. So it is synced too.

**The test.** `every_file_of_a_study_is_synced_and_so_is_its_name` in `crates/cli/tests/end_to_end/users_files.rs`.

**The cost.** One sync for each run and table that a study discards.
