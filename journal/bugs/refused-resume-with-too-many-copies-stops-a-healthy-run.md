# A resumption that asked for too many copies stopped a healthy run

**Who found it.** Independent checking of clients' records against the promises.

**How it showed.** `resume --copies 4` on three machines. The run saved nothing for its whole patience, and then stopped for want of copies that it had never had.

**The cause.** The resumption's job replaced the run's, and its shortage was recorded as the run's stop.

**The fix.** A run that is going keeps its job while there are too few machines for the new copies. The command gets 503 if the others may come back, and otherwise 410. If a resumption fails later for want of machines or room that only its new settings need, the command is refused and the run goes on with its own.

**The test.** `test_a_resumption_that_cannot_be_carried_out_leaves_a_run_going` in `testing/operations/test_orders.py`.

**The cost.** Such a resumption no longer waits for a machine that has never joined.
