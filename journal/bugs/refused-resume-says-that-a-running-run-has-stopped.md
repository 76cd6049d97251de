# A refused `resume` said that a running run had stopped

**Who found it.** Independent testing of the core.

**How it showed.** `resume --copies 4` on three machines was refused, and the run went on. The command wrote a summary that called it stopped, and its last manifest lost.

**The cause.** It took every 410 for the run's stop, which was true until a failed resumption left its run going.

**The fix.** If the cluster then shows a run that has not ended, the command says that only its options were refused, and leaves the summary as it was.

**The test.** `test_a_refused_resume_does_not_call_a_running_run_stopped` in `testing/operations/test_orders.py`.

**The cost.** None.
