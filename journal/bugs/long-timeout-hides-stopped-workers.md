# A long worker timeout turned off the check on stopped workers

With a `--worker-timeout` of a minute or more, an agent kept no vigil. So whoever raised it for a slow model also waited that long for a worker that was stopped or starved.

It had been done for tests that stop workers on purpose. The vigil is now kept whatever the timeout, and those tests, like anyone with a debugger, set `TIDEWARP_DEBUG_WORKERS` for the agents.
The cluster tests' rig sets it for all its agents, so there only the timeout replaces a silent worker. The simulator and the black-box check run with the vigil.

The test is `a_stopped_worker_is_found_within_a_second_however_long_the_timeout`.

**Tried against it.** No test had a real process stopped with the vigil on. `a_stopped_worker_is_replaced_however_long_the_timeout` now does, under a timeout of 50 minutes, and passes.

**It made a test fail now and then.** Two tests of `pacing.rs` read their workers' peak memory, and had relied on the long timeout to keep those
processes. Beside the test of 600 workers, on four cores, a worker was starved and rightly replaced in one try of four. They now set that variable too.
