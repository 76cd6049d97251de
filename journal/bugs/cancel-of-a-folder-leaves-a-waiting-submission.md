# `cancel FOLDER` did not call off a submission that waited for a machine

**How it showed.** The tester of histories ran `run --copies 3` with one of three machines off. `cancel FOLDER` waited until `run` gave up.
`9ef12375` cancels at once.

**The cause.** While the run's status was 404, `cancel` only waited for it to be listed.

**The fix.** It sends a cluster the cancel, and waits on only if that too gets 404. A local run waits for no machine, and is still cancelled
once it is saved.

**The test.** `a_cancel_by_folder_calls_off_a_submission_that_waits_for_a_machine` in `crates/cli/tests/cluster/queue.rs`.

**The cost.** None.
