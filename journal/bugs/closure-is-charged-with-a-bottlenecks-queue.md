# A closure was charged with part of a bottleneck's queue

**Found by** a developer's test of the ledger. A closure just after a bottleneck added 197 hours, and `measure` charged it with 317.

**Cause.** A full link passed on blame in the proportions of its vehicles' whole waits. So the closure was charged again for holds long after it had ended. And a queue's
causes all shrank in proportion, so elsewhere a closure lost its share to a link that merely let its queue out.

**Fix.** [Each link is charged with what it adds](../ledger.md).

**Test.** `a_closure_after_a_drawn_road_is_charged_with_what_it_adds` in `end_to_end/measuring.rs`. `a_link_is_charged_only_with_the_delay_that_it_adds` now allows 1% for 15%.

**Cost.** `measure` keeps each congested link's recent holds in memory. The unreleased `aside_ledger` has other columns for two kinds of row.
