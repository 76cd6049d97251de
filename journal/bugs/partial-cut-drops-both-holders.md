# Four cut links stopped a run for a lost piece

**How it showed.** Eight machines were up, and five that could all reach each other held every piece, yet the run stopped with no copy left.

**The cause.** The machines with the most cuts were left out, whatever they held.

**The fix.** Of sixteen greedy choices, the enrolment takes the one that keeps the most groups of holders, and then the most machines.

**The tests.** `one_holder_of_each_piece_stays_if_it_can` in `crates/engine/coordinator/src/placement/cuts.rs`.

**The cost.** A run may have fewer machines while the cuts last.

**Tried against it.** By reading, sixteen greedy choices need not include one that keeps every piece, but each epoch draws others. No
variant was run.
