# A late cancel stopped a run that had been resumed since

**Who found it.** Independent testing of the order of cancels.

**How it showed.** A cancel was dated under one record, obeyed and lifted under a second, and repeated under a third. It got 204, and the run stopped.

**The cause.** The third record cannot tell which of two lost ones came first, and the entry did not keep the date that the cancel had quoted. It came
with [the new order of cancels](../order-of-cancels.md), and was never released.

**The fix.** Such a cancel is also entered just after its own date, in that record's account. The format is unchanged.

**The test.** `only_a_resumption_that_was_dated_after_a_cancel_lifts_it` in `crates/engine/catalog/tests/catalog/cancels.rs` now also demands, over
5,000 drawn histories, that every obeyed cancel is known for a repeat.

**The cost.** A few bytes in the entry of such a run.
