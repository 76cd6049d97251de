# A run of an interim generation hid every run at the next change of hosts

**Who found it.** Independent testing of the operator's tools, after the cure of identity.

**How it showed.** The awaited host was replaced, and then all the runs got 404.

**The cause.** The interim folder passed for a second cluster with runs, so neither was succeeded.

**The fix.** An interim generation of any list is no rival of a real one, and joins the one that most of its hosts serve.

**The test.** `test_runs_that_are_taken_while_a_host_is_awaited_get_new_ids_and_outlast_its_replacement`, in `testing/operations/test_hosts.py`.

**The cost.** None.
