# A resumption with more memory overfilled shared machines

**Who found it.** Independent checking of clients' records against the promises.

**How it showed.** Two runs each claimed three fifths of the same machines' memory.

**The cause.** A run that had started kept its turn unless its priority or its limit changed, so its new claim was never weighed.

**The fix.** A run that is given new settings goes back to the queue if it no longer fits beside the others.

**The test.** `test_a_run_that_is_given_more_memory_than_is_free_goes_back_to_the_queue` in `testing/operations/test_orders.py`.

**The cost.** None.
