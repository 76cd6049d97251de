# A write went unseen after an agent's restart

**How it showed.** Parts that were cut short under a restarted agent were not found within ten seconds.

**The cause.** A scrub finds a write by a file's stamp, and a new process had stamps only of the files that it had read.

**The fix.** A file is stamped when it is first listed. The stamp now has the inode and the time of the last change too, so a write that
keeps the time of modification is seen.

**The tests.** `a_write_is_seen_though_this_process_has_never_read_the_file` in `crates/cluster/node/src/os/disk.rs`.

**The cost.** One `stat` for each file when an agent starts.

**Tried against it.** With real processes, every part was replaced for 30 s by a link that could not be read. That was seen, the finished
run stopped, and it was finished again by itself once the parts were back.
