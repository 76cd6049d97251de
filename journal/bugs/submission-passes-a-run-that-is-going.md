# A submission passed a run that was going

**How it showed.** Seed 4400004735 had two runs going, with a limit of one.

**The cause.** A new coordinator got the whole catalog between two of its reviews, and a submission's job was offered machines before the queue knew of the run at work. Resumptions had had
[the same bug](resumption-breaks-runs-at-once.md), and a special case.

**The fix.** Getting the whole catalog makes a review due, which comes before any job advances, and a review counts every run at work, whatever its job. The special case is gone.

**The tests.** `a_successor_counts_the_runs_that_are_going_before_any_job_advances`. The seed is kept as the case `submission-passes-a-run-that-is-going`, but that failed only with the timing of `211d5a8e`.
