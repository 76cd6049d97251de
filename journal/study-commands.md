# `cancel` and `verify` on a study

**The problem.** Both refused a study's folder, as `status` did, so a nightly script could neither stop one nor check it.

**Cancelling.** Cancelling the present run at its agents misses a study that is between two runs, and a sequential one has no agents. A signal needs the
command's process, which may be on another machine that shares the folder. So `cancel` leaves a file, and the command looks for it ten times a second.
A comparison of the example town on two workers stopped in 0.2 s. If the command was killed, one run may go on to its end on a cluster; `cancel` says so.

**Verifying.** To verify `final/` alone would show that the last routes were driven rightly, and nothing of how they were chosen. The rows of the other runs
are gone, but their digests are in the record. So `verify` makes the whole study again with the sequential engine, and stops at the first run that differs or at the
last that is recorded. Another build may rightly choose other routes. Its runs are still tried, and a difference is then called unverified and not wrong.
