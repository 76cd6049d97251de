# A late cancel undid a resumption in mid-upgrade

**How it showed.** A run was cancelled and resumed, two of three hosts ran an earlier build for six seconds, and a copy of the cancel then stopped the run (H16).

**The cause.** As for [a late resumption](late-resumption-after-another-build.md): the record had been written without its cancels, and a cancel was dated only against that.

**The fix.** The record first takes its cancels back from the manifests. If it shows the run going, those that it took itself count as lifted, here and in a
recovery, even if no disk with the resumption is heard. A first form did this only for a run that was going, and in seed 100305529 a late cancel of a stopped one overtook a resumption.
Both commands wait until a new coordinator has heard the hosts' disks, for a second at most. If no disk that
shows any cancel can be heard, nothing in reach tells the late copy from a new command.

**The test.** `a_late_cancel_does_not_undo_a_resumption_that_only_the_disks_show` and `a_late_resumption_waits_for_the_disks_that_may_show_a_cancel` in
`crates/engine/coordinator/src/commands/tests.rs`, with `a_run_that_is_going_has_been_resumed_since_any_cancel_that_its_record_took`, and the kept case `late-cancel-overtakes-a-resumption`.

**The cost.** In a coordinator's first second, these commands may get 503 and be tried again.

**Tried against it.** The first case was run again on real agents, with four other ways of changing builds. None of about 3,700 late cancels was obeyed.
Its kept case also held in [the variants with more commands and builds](cancel-is-taken-for-a-repeat.md).
