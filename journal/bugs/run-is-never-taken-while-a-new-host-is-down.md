# `tidewarp run` was never taken while a new host was down

**Who found it.** Independent testing of the operator's tools, after the cure of identity.

**How it showed.** It waited out `--wait`, though a plain `PUT` was accepted.

**The cause.** Only a `PUT` began the interim generation, and the command first asks for the lineage.

**The fix.** That question begins it too.

**The test.** `test_runs_that_are_taken_while_a_host_is_awaited_get_new_ids_and_outlast_its_replacement`, in `testing/operations/test_hosts.py`.

**The cost.** None.
