# `resume` passed an earlier calibration without its runs

**Who found it.** Independent testing of the fixes.

**How it showed.** A finished calibration of `9ef12375` lost `runs/`. `resume` exited with 0, though `verify` exited with 4. So it was with that release's comparisons and rankings,
and with some of the tables of this build's studies, comparisons and rankings.

**The cause.** `resume` missed a run's tables only if it happened to read them.

**The fix.** Every chain ends in `Chain::finish`, which now makes the same check as `verify` if the chain had finished before. It names what is lost, and exits with 3.

**The test.** `test_resume_passes_no_finished_work_that_lacks_a_copy_of_a_runs_tables` in `testing/operations/test_chains.py`.

**The cost.** `resume` of finished work reads `runs/` once. If tables are lost, it stops before it writes the report.
