# Decay in a new file took up to two passes to find

**Who found it.** Independent testing of the copies.

**How it showed.** With 3,671 files on a disk, up to 8 of 12 new files that had decayed were still unseen after 130 s. The promise is 100 s.

**The cause.** The list of a pass was fixed when it began. A later file waited for the rest of that pass, and then for its place in the next.

**The fix.** There are no lists of passes any more. The scrub knows when each file was last known to be intact, and reads the one that has gone longest. A new file is due at once. To add new files to the pass under way would not have been enough, since a short pass may be over before a large run is written.

**The test.** `no_file_goes_unread_for_longer_than_a_pass_whenever_it_was_written` in `crates/engine/agent/src/scrubber/readings.rs` draws bursts of files, and keeps its own account of them. It replaces a test of the order of passes.

**The cost.** The agent keeps 24 bytes for each file. While a run saves, a small disk is read at up to 4 MB/s, as a large one always was.
