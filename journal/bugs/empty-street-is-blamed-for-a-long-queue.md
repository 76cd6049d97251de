# An open, empty road was named as the cause of a long queue

**Found by.** Independent testing of traffic and its measures.

**How it showed.** It was charged with 1,144 of 1,214 hours.

**Cause.** An exit with no row in a bin was taken for a blocked one.

**Fix.** Causes come from [the ledger](../ledger.md), and the guess is gone.

**Test.** `a_link_is_charged_only_with_the_delay_that_it_adds` in `crates/cli/tests/end_to_end/measuring.rs`.

**Cost.** `measure` drives the run again.
