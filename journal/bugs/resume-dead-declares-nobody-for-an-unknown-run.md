# `resume --dead` declared nobody for a run that the cluster did not know

**Who found it.** Independent testing of the operator's tools, after the cure of identity.

**How it showed.** It waited out `--wait`.

**The cause.** Since it [leaves out `copies`](plain-resume-lowers-the-copies-to-the-folders.md), the agent looked for the run's own settings, and was
unsure for want of the dead host.

**The fix.** The declaration goes to the coordinator all the same, which asks for another try if it has the run.

**The test.** `test_a_host_is_declared_dead_for_a_run_that_was_never_submitted`, in `testing/operations/test_hosts.py`.

**The cost.** None.
