# One file whose read hung hid every other loss on its disk

**Found by** independent testing of saved data.

**How it showed.** Parts that were deleted from that disk still had one copy after 45 s, and the metrics showed nothing.

**The cause.** No scrub begins while one is under way, and only a chance sample could meet the file.

**The fix.** A scrub that gets no further for 12 s counts as a disk that hangs. After 15 s more its copies are made elsewhere.

**The tests.** `a_disk_holds_no_copies_while_one_file_stops_its_scrub` in `crates/engine/agent/src/disk_tests.rs`.

**The cost.** None of that disk's copies counts until the read returns. At first it took no writes either, which had a new run refused on two machines. It is now left out only if it can be spared, unless a test has sampled that very file.
