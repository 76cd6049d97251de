# One silent host kept a moved cluster from hearing of a `resume`

**Who found it.** Independent testing of the operator's tools.

**How it showed.** After a move, `resume` on a finished folder warned that no agent answered, though its URL did. `adopt` then deleted the run.

**The cause.** The client waits up to 4.5 s for the recorded cluster before it believes another, and the reminder gave up after 2 s.

**The fix.** The 2 s run only until some agent has answered, of whichever cluster.

**The test.** `test_a_resume_reaches_the_cluster_that_adopted_its_run_though_an_old_host_is_silent` in `testing/operations/test_orders.py`.

**The cost.** None.
