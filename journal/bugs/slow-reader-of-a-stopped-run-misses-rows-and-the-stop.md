# A slow reader of a stopped run missed rows and the stop

**Who found it.** Independent testing of the clients.

**How it showed.** Streams were cut up to 16,598 rows short, without their last batch.

**The cause.** The agent gave its buffers 100 ms to drain before it cut the connection.

**The fix.** It waits until the socket has taken everything.

**The test.** `a_stopped_runs_last_rows_reach_readers_that_pause`, in `crates/cli/tests/cluster/greed.rs`.

**The cost.** None.
