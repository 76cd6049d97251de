# An earlier record's cancel came back in mid-upgrade

**How it showed.** In seed 100713124 a run was cancelled, the record was lost, and the run was resumed. Another build then held office for a second. The next coordinator's
own disk had missed the resumption, and it stopped the run as cancelled. Nothing was lost, but the run needed one more `resume`.

**The cause.** The record had been written without its cancels, and the census obeyed the first disk that it heard. Such a record does not show whether the run was resumed or only submitted again.

**The fix.** The manifests that were saved since do show that. Until one is heard, the census leaves the run alone, and a recovery waits as it would for any missing piece. So the run does no work,
and stops only when its patience ends, for a missing manifest. A first form of this waited for one second only.

**The test.** `a_lifted_cancel_does_not_win_by_being_heard_first` and `a_lifted_cancel_does_not_win_while_the_disks_with_the_resumption_are_away` in `crates/engine/coordinator/src/commands/tests.rs`, and the kept case `lifted-cancel-is-heard-first`.

**The cost.** If a cancelled run was submitted again under a new record, and every disk with that submission is away, the cancel is shown only when one returns or the patience ends.

**Tried against it.** Against the first form, about 180 variants of the kept case had up to three more faults or commands. In two the cancel came back, while other hosts were down or on another build.
At `1e2576f` one of those still failed, since the stop at the end of the patience named the cancel. It is now the kept case `lifted-cancel-outlasts-the-patience`.

**Tried against it again.** 271 variants of six kept cases of cancels, builds and guests had up to three more faults or commands, at `462deb3`. No cancel came back.
