# `resume --copies 3` exited with 0, and left two copies

**Who found it.** Independent checking of clients' records against the promises.

**How it showed.** A finished run's copies were lowered over HTTP. Its folder still recorded three, so asking for three sent nothing.

**The cause.** The client compared the option with `run.json`, and not with the cluster.

**The fix.** `--copies` is sent to the cluster whenever it is given, for a study too.

**The test.** `test_resume_makes_the_copies_that_it_is_given_though_its_folder_records_them_already` in `testing/operations/test_orders.py`.

**The cost.** `resume --copies` on a finished study now needs its cluster even if the number is the recorded one. At first a single run's folder did too, and `a_finished_run_on_a_cluster_is_given_more_copies` failed for that.
Such a folder now looks for its cluster for 2 s, and warns if it cannot send the number.
