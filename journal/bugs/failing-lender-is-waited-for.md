# The drain of a failing disk took over a minute

**Found by** independent testing of saved data, as a lead.

**How it showed.** A disk could be listed, but no file could be opened. Its drain took 75 s, with five small runs.

**The cause.** Its inventory vouched for pieces that it had checked earlier. When it could not read one it said so, but only members' troubles were heeded. Each repair waited out 10 s, one after another.

**The fix.** A lender's trouble ends the epoch at once. The same drain then took 21 s, on one core where it had two.

**The test.** `a_lender_that_cannot_read_its_piece_is_not_waited_for` in `crates/engine/coordinator/src/epoch.rs`.

**The cost.** None seen.
