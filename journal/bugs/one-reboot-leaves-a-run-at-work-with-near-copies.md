# After one reboot, a run at work went on saving on near hosts

**Who found it.** Independent testing of [the rule on distances](../spacing.md).

**How it showed.** A run on four of six hosts began while one was being rebooted. With every host up again it still saved on a pair that was two apart, and the loss of three neighbours lost published parts.

**The cause.** The epoch began under the easier rule, so the far partner only stood by. An epoch restarted only for a partner that was new to it.

**The fix.** If the least distance has grown since the epoch began, and some copyset is now too near, the run restarts at its next checkpoint.

**The test.** `a_run_at_work_parts_its_copies_when_any_host_returns`.

**What it cost.** One restart, which loses no committed work.
