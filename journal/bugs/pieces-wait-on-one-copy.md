# While one piece was out of reach, the others stayed on one copy

**How it showed.** With both holders of one piece away, a run copied nothing for its whole patience. A third machine that was lost meanwhile left
other pieces on one disk, and a fourth destroyed them, though there had been time to copy them. It was written down as a limit (N6).

**The cause.** Copies were made only by an epoch that had a whole checkpoint to open with, or by one for a run that had stopped.

**The fix.** A try that finds pieces missing first has the rest copied, for up to 3 s at a time. It writes no manifest. The next inventory finds the copies.

**The test.** `while_some_pieces_are_out_of_reach_the_others_are_copied_again` in `testing/simulator/tests/sim/copies.rs`.

**The cost.** If machines come back one by one after a power cut, the first make copies that turn out not to be needed, and keep them. A stop for missing pieces can come up to 6 s later.

**Tried against it.** The test's plan was played with one more fault while the copies were being made: a killed agent, a lost record, a cancel, and a full, a slow and a hung
disk. Each had eight seeds with the run at work and eight with it finished, and no piece was lost. By reading, nothing is copied while there are fewer machines than `--copies`.
