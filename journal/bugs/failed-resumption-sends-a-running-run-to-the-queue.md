# A resumption that failed sent a running run to the queue

**Who found it.** Independent testing of the core.

**How it showed.** A run was asked for a hold and for more copies than there were machines. That got 410, and by then a later run had its place.

**The cause.** A run that is short of machines stands aside after ten seconds, and that did not ask whether only its pending command was short of them.

**The fix.** In that case the command is refused at that moment, and the run goes on with its own settings.

**The test.** `test_a_resumption_that_fails_costs_a_run_no_turn` in `testing/operations/test_orders.py`.

**The cost.** While another run waits, such a resumption waits ten seconds for machines, and not for the run's patience.
