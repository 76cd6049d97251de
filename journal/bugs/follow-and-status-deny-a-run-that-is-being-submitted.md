# `follow` and `status` denied a run that was being submitted

**Who found it.** Independent testing of the clients.

**How it showed.** Both exited with 2 between the appearance of `run.json` and the cluster's answer.

**The cause.** The agents' 404 was final, though the folder was locked.

**The fix.** `Target::find` tells such a run apart. `status` says that it is running, and `follow` and `cancel` wait for it.

**The test.** `a_run_that_is_yet_to_be_submitted_is_at_work`, in `crates/cli/tests/end_to_end/busy_folders.rs`.

**The cost.** One more request, for a folder that is in use.
