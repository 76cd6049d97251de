# A long fixed lead made a run crawl

**Found by** the simulator, with seed 950080021.

**How it showed.** With `--step 2 --lead 50` and no fault, 7 of 24 simulated runs took 28 to 58 s, and the rest 8 to 16 s.

**The cause.** The throttle judged each round alone, and a round with under 32 undone events counted as good. A trace showed its reach growing from 1 step back to 50 within 40 rounds, while GVT stood and half of all work was being undone. Each time, the wrong work bred again. The earlier guess, that the reach stayed too short, was the opposite.

**The fix.** The reach grows only in a round in which GVT advances, and evidence adds up until then. Of 200 seeds, half now take under 4.8 s and the longest 18 s. Keeping weak evidence for longer, or starting more slowly, changed neither figure by over 6%, and both were left out.

**The test.** `a_run_with_a_long_fixed_lead_keeps_its_pace` in `testing/simulator/tests/sim/regressions.rs`.

**The cost.** A fixed pace comes back more slowly after a cut.
