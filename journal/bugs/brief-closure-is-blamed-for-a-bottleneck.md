# A brief closure of an unused street was blamed for a bottleneck's queue

**Found by.** Independent testing of traffic and its measures.

**How it showed.** The street was charged with 779 of 780 hours, though it delayed nobody.

**Cause.** Any shut exit was blamed for a new queue, and kept the blame while the link had any delay.

**Fix.** Causes come from [the ledger](../ledger.md), in which only an exit that held up a vehicle appears.

**Test.** `a_link_is_charged_only_with_the_delay_that_it_adds` in `crates/cli/tests/end_to_end/measuring.rs`.

**Cost.** `measure` drives the run again.
