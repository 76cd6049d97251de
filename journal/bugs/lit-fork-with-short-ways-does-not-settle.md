# A lit fork with short ways does not settle

**This is open.** Independent testing of the fixes to forks found it.

**How it shows.** The study stalls at a gap of 1.85%, and says so. `9ef12375` converges in 3 iterations. Of 101 drawn forks with signals, works, trucks and samples, 70 converged in 20 iterations, against that release's 73 by its laxer gap. Sixteen did so only there.

**The cause** was not found. It also stalls with no trips from side streets.

**The test** is among the known issues.
