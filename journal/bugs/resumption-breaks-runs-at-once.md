# A running run went on beside more runs than its new settings allowed

**How it showed.** The tester of histories resumed one of two running runs with `runs_at_once: 1`. Both went on.

**The cause.** The queue looked at a limit only as a run started.

**The fix.** A run that is resumed with a new limit, which the started runs of its class exceed, goes back to the queue.

**The test.** `a_running_run_that_is_to_be_alone_from_now_on_waits_its_turn` in `crates/cli/tests/cluster/queue.rs`.

**The cost.** `--workers` or `--machines` alone implies a limit of 2, so such a resumption of one of three running runs now queues it.
