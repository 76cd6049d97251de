# A coordinator whose network is very slow stalls a run

`9d617255` mended this bug. Seed 164012793 showed it, and `442a910` has it too. It costs only time.

**How it shows.** The coordinator's network is slow for 65 s. Epochs keep beginning on all three machines, and none saves a new checkpoint, though the other two would do.

**The cause** has not been traced. The coordinator is slow enough to end epochs, but nobody takes its office, and it does not leave itself out.

**Since the policies for [churn](../churn.md)** that plan has not stalled in some 9,000 attempts, where it did in about one of 4,000. That is too rare to call it fixed.
It is now a kept case. With a coordinator whose delay grows to 2 s, the same plan stops for missing pieces in 6 attempts of 400, before those policies and after.

**The test.** Its seed is kept in `testing/simulator/cases`, and must pass.
