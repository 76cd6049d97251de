# An older run was listed after a newer one

**How it showed.** A new record took a run while the only disk with an older one was away. Once that was back, `runs` and `GET /runs` listed the older run last.

**The cause.** A run that was found on a disk went to the end of the list. Those that were found together went by the numbers of their epochs, which a new record may use again.

**The fix.** It goes ahead of every run that was submitted under the present record, or under another record that has saved it again, or in a later epoch of its own
(`crates/engine/coordinator/src/census/order.rs`). A manifest now names the records that have saved its run again, so that [their order outlasts them](salvage-asks-after-power-cuts.md).

**The tests.** `runs_are_listed_oldest_first` in `crates/cli/tests/cluster/newest_run.rs`, `the_order_outlasts_further_records_though_the_later_run_had_a_lower_epoch` beside it, and
`runs_are_entered_oldest_first_whichever_disk_is_heard_first`.

**The cost.** None. A queued run that is found late now keeps its place in the queue too.

**What is left.** [Two records that never met](records-that-never-met-are-listed-by-number.md).

**Tried against it.** Two runs were listed in order after three and after eighteen power cuts between them, and two more after them, with real agents that were all up.
