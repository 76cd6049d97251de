# A run that was going ignored a later checkpoint that `adopt` brought

**Who found it.** Independent testing of the operator's tools.

**How it showed.** `adopt` succeeded, but the cluster offered 7,866 rows of the 32,737 that had been saved, and computed the rest again.

**The cause.** A further checkpoint was left for the run's next epoch. A machine that returns begins one, and an adoption does not.

**The fix.** A run that is catching up ends its epoch when a member gains a checkpoint that is further than any which it has known of. So one that turns out to be incomplete ends only one epoch.

**The test.** `test_a_run_that_is_going_takes_up_a_further_checkpoint_that_adopt_brings` in `testing/operations/test_orders.py`.

**The cost.** The work since the run's last checkpoint is lost.
