# With too few machines, a piece that took over 3 s was never copied

**Who found it.** Independent testing of the fixes for slow links.

**How it showed.** With three copies asked for and two machines left, 112 MB were sent in 90 s, and a piece of 13 MB still had one copy.

**The cause.** Each try ended after 3 s without a whole piece, and what arrived for an ended epoch was dropped.

**The fix.** The news that a piece is still arriving puts that limit off. A run that waits for a lost piece still looks for it every 3 s.

**The test.** `copying_goes_on_for_as_long_as_a_piece_is_arriving` in `crates/engine/coordinator/src/recovery/rescue.rs`.

**The cost.** A run with too few machines stops only once the copying is done or stands still.
