# `--keep` deletes the runs of a study that an earlier release left stopped

**Who found it.** Independent testing of clients.

**How it showed.** A study of `9ef12375` was left stopped for longer than `--keep` after the upgrade. Its finished runs were deleted, and `resume`
asked for `--recompute`, which gives the same results.

**The cause.** Only the setting `held` spares a run, and that release never set it. Neither its catalog nor its manifests tell a study's run from
another.

**The fix.** None: it is open. Sparing every run of an earlier release would be safe, but would turn `--keep` off for them, so that a disk sized for
thirty days must hold sixty. Sparing those beside an unfinished run misses a study that stopped between two. `9ef12375` deleted them too, and sooner.
The changelog has the upgrade step.

**The test.** `testing/known-bugs/clients/keep-deletes-the-runs-of-a-study-stopped-before-the-upgrade/repro`, which is expected to fail.

**The cost.** None.
