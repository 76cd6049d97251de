# `resume --copies` of a finished folder ignored `--patience`

**Who found it.** A trial of the release's commands.

**How it showed.** `resume --copies 4 --patience 1s` on three machines took 30 s to be refused.

**The cause.** Only the copies were sent, so the cluster waited for the run's own patience.

**The fix.** A patience that is given is sent too.

**The test.** `test_resume_waits_for_more_machines_only_for_the_patience_that_it_is_given` in `testing/operations/test_orders.py`.

**The cost.** None.
