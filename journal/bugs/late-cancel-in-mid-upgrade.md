# A late cancel undid a resumption in mid-upgrade

**How it showed.** A run was cancelled and resumed, two of three hosts ran an earlier build for six seconds, and a copy of the cancel then stopped the run (H16).

**The cause.** As for [a late resumption](late-resumption-after-another-build.md): the record had been written without its cancels, and a cancel was dated only against that.

**The fix.** It is also dated against the manifests. Both commands wait until a new coordinator has heard the hosts' disks, for a second at most. If no disk that
shows the later command can be heard, nothing in reach tells the late copy from a new command.

**The test.** `a_late_cancel_does_not_undo_a_resumption_that_only_the_disks_show` and `a_late_resumption_waits_for_the_disks_that_may_show_a_cancel` in
`crates/engine/protocol/src/coordinator/commands/tests.rs`.

**The cost.** In a coordinator's first second, these commands may get 503 and be tried again.
