# A piece that took over 40 s to copy was never copied

**Who found it.** Independent testing of saving.

**How it showed.** A piece of 55 MB was sent three times over a link of 9 Mbit/s, and each try ended with "nothing moved for 40 s".

**The cause.** The coordinator saw progress only when a whole piece had been kept.

**The fix.** While bytes of a message keep coming, the receiver reports headway once a second, for that epoch and for the repairs that may be waiting behind it. The piece had its copy after 50 s.

**The test.** `a_piece_that_is_still_coming_in_counts_as_headway` in `crates/engine/agent/src/disk_tests.rs`.

**The cost.** A repair that is stuck is given up later on a machine that is receiving something large.

**What is left.** By reading, one piece that takes its sender over 40 s to read still meets the limit.

**It came back** when holders began to fetch pieces themselves. Their message was not listed among those that have parcels, so a piece travelled whole within one frame, and showed no headway.
The errand was given up after 4 s, and each survey then waited behind the last copy. Its test is `a_piece_for_a_repair_shows_headway_as_it_comes` in `crates/cluster/node/src/transport/parcels.rs`.
