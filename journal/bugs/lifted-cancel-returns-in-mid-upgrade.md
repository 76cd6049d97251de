# An earlier record's cancel comes back in mid-upgrade (partly open)

**How it showed.** In seed 100713124 a run was cancelled, the record was lost, and the run was resumed. Another build then held office for a second. The next coordinator's
own disk had missed the resumption, and it stopped the run as cancelled. Nothing is lost, but the run needs one more `resume`.

**The cause.** The record had been written without its cancels, and the census obeyed the first disk that it heard.

**The fix.** In a coordinator's first second, until every host has spoken, the census leaves such a run alone.

**The tests.** `a_lifted_cancel_does_not_win_by_being_heard_first` in `crates/engine/protocol/src/coordinator/commands/tests.rs`, and the kept case `lifted-cancel-is-heard-first`.

**The cost.** A cancel that is really in force may be shown a second later. The run does no work meanwhile on a machine that has it.

**What is open.** The cancel still wins if no disk with the resumption can be heard. Such a record does not show whether the run was resumed or only submitted again,
and to guess wrongly would undo a cancel. `a_lifted_cancel_does_not_win_while_the_disks_with_the_resumption_are_away` is expected to fail.
