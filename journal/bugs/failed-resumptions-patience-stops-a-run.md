# A resumption that failed stopped a run by its own patience

**Who found it.** Independent testing of the core.

**How it showed.** A run with a patience of an hour lacked a machine. A resumption that named 2 s got 410, and stopped the run. One that asked a cancelled run for too many copies replaced its reason with "9 copies are needed".

**The cause.** A command's failure was kept from its run only if that was going, and short of what the command's copies or memory needed.

**The fix.** It is also kept from a run whose own patience is longer, and from a cancelled one.

**The test.** `test_a_resumption_that_fails_stops_no_run_by_its_own_patience_and_leaves_a_cancels_reason` in `testing/operations/test_orders.py`.

**The cost.** None.
