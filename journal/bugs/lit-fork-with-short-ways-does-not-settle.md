# A lit fork with short ways does not settle

Such a study now [ends on level hours](../settling.md), and states its gap. That gap is real: an oracle finds 3% fewer hours. Independent testing of the fixes to forks found it.

**How it shows.** The study stalls at a gap of 1.85%, and says so. `9ef12375` converges in 3 iterations. Of 101 drawn forks with signals, works, trucks and samples, 70 converged in 20 iterations, against that release's 73 by its laxer gap. Sixteen did so only there.

**The cause** was not found. It also stalls with no trips from side streets.

**The test** is `a_study_whose_gap_stalls_ends_on_level_hours_and_says_so`.
