# `delete` went by a restored disk's old checkpoint

**Who found it.** Independent testing of the clients, after the audit of folders.

**How it showed.** Two hosts were restored from a backup, and the third was late. `delete FOLDER` gave up parts that only the third had.

**The cause.** The manifest on offer was taken for the run's last.

**The fix.** An unfinished manifest proves nothing while the cluster calls its list incomplete. Only a finished folder that its own checksums prove
may then go.

**The test.** `a_stopped_run_is_not_given_up_while_a_host_that_may_have_more_is_unheard`, in `crates/cli/tests/end_to_end/deleting.rs`.

**The cost.** Deleting a stopped run by its folder lists the runs, and waits for absent hosts or `--dead`.
