# One file whose read hung blocked a repair for good

**Who found it.** Independent testing of the copies.

**How it showed.** A run had three copies. One holder was lost, and on another the reads of one part never returned. The part stayed on one readable copy for 220 s, with five sound machines up.

**The cause.** The source told its asker to wait for as long as it owed an answer, whether or not its read got on. And once a repair had begun, only a machine that failed outright could end it.

**The fix.** A repair goes on while bytes move, and turns elsewhere when they do not.

- Any read for a repair that stands still for 12 s is given up, and leaves its place to the next.
- While a read hangs in a file, other reads of that file fail at once (`crates/cluster/node/src/os/stalls.rs`). So the file counts as no copy, just as if it gave errors, and it ties up only one thread.
- The coordinator plans a repair again if a source is no longer whole, or if a disk has turned slow and another would do. Pieces that have arrived are not sent again. A repair's own reads now count towards a disk's slowness.
- Three limits counted time, and not time without progress. A large manifest now shows headway as it arrives, a lender's slow read counts as a member's does, and a run that waits for a lost piece goes on copying the others for as long as they move, up to its patience. Those three were found by reading, and have no test of their own.

**The test.** `a_read_is_waited_for_while_it_gets_on_and_then_holds_up_neither_its_asker_nor_the_next` in the agent, `a_file_is_refused_for_just_as_long_as_a_read_hangs_in_it` in the node, and `testing/operations/test_repairs.py`, which has a real slow link and a disk that proves slow after it was chosen. The reproducer now ends with three copies.

**The cost.** Each read of a saved file takes a lock twice. A run that has lost a piece may stop up to one patience later, if its other pieces are still being copied.
