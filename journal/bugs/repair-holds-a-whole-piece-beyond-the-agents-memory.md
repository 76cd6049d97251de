# A repair held a whole piece twice in an agent's memory

**Who found it.** Independent testing of whether mended bugs had come back.

**How it showed.** An agent with `--memory 64MiB` grew by 514 MiB as it received a piece of 257 MiB.

**The cause.** The piece of a repair [was no parcel](repair-over-a-slow-link-sends-its-piece-three-times.md). So it was read as one frame, past the spool, and decoded into a second copy.

**The fix.** It is a parcel, since `1360b38a`. An agent that receives a piece of 242 MiB now grows by 17 MiB.

**The test.** `a_piece_for_a_repair_shows_headway_as_it_comes` in `crates/cluster/node/src/transport/parcels.rs` fails if the piece is no parcel. No test measures an agent's memory during a repair.

**The cost.** None beyond that of the other bug.
