# A fork with a signal, whose ways many join, converges a third short (open)

**Who found it.** Trials of the fix for [arrows on both ways](lit-fork-with-arrows-converges-a-third-short.md).

**How it shows.** On that bug's roads, 300 trips join each way at its signal. The study converges with 275 hours, and 256 of the fork's drivers on the longer way. `9ef12375` gives 403 hours, with 2 there.

**The cause, by reading.** Ways that many join do not count as meeting, so the fork passes for one of a grid, and its drivers lose their choice.

**What was tried.** Judging by the whole ways leaves the figures as they were. Counting joined ways as meeting was not built: it may give the choice back in [busy grids](busy-grid-with-arrows-gets-no-verdict.md).

**A related case.** If instead 150 of the 2,000 trips come from the fork's own side street, the study converges with 271 hours. It had 228 before the fix for arrows, and `9ef12375` gives 325. The right figure was not worked out.

**The test.** `testing/known-bugs/traffic/lit-fork-with-joined-ways-converges-a-third-short`, expected to fail.
