# Fast churn made a run crawl

**Who found it.** The simulator, in seed 9400004559, which has `--pacing off` and `--churn 1`.

**How it showed.** GVT still advanced, but ever more slowly, until the run saved nothing for 40 s.

**The cause.** While a tile is in transit the others go on without it, and most of that work is wrong. Moves came at a fixed interval however much wrong work there already was, so it multiplied faster than it was cancelled.

**The fix.** Churn waits while over 60% of recent work is undone. The seed now finishes in 19 simulated seconds.

**The tests.** `a_run_outlasts_fast_churn_with_no_pacing` in `testing/simulator/tests/sim/collapse.rs`.

**The cost.** A run with `--churn` that wastes most of its work moves fewer tiles.

A crawl with churn, slow events and a large `--step` was also seen once. A dozen such trials of the old program, simulated and real, cost at most twice the time without churn, so that one is not explained.
