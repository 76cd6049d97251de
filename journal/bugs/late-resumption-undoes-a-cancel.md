# A late resumption undid a cancel

**Found by** independent testing of clients' histories.

**How it showed.** A resumption with no `after` waited at a paused agent, and lifted a cancel that was made meanwhile.

**Cause.** The agent dated it as it read it.

**Fix.** It is dated by the last answer on its connection ([order-of-cancels.md](../order-of-cancels.md)).

**Test.** `a_resumption_with_no_date_lifts_no_cancel_that_came_since_its_connection_was_last_answered` in `crates/cli/tests/cluster/failures.rs`.

**Cost.** Such a request on a connection that has been idle gets one 503.
