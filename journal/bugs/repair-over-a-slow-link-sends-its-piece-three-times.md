# A repair over a slow link threw its piece away, and sent it again

**Who found it.** Independent testing of whether mended bugs had come back.

**How it showed.** A piece that needed 48 s to cross a link was sent three times, and had its second copy after 145 s.

**The cause.** `Message::parcels` left out the piece of a repair. So it travelled within one frame and showed no headway, and its errand was given up for silence. This was [an earlier bug](repair-over-a-slow-link-never-ends.md), in a new message.

**The fix.** The piece is a parcel, since `1360b38a`. The same piece is now sent once, and has its copy after 49 s.

**The test.** `a_piece_for_a_repair_shows_headway_as_it_comes` in `crates/cluster/node/src/transport/parcels.rs`.

**The cost.** A large piece now passes through the spool, as all others do. That was not timed by itself.
