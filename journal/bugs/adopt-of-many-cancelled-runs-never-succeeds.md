# `adopt` never succeeded if the entries were large

**Who found it.** Independent testing at the limits of sizes and counts.

**How it showed.** With 400 runs that had been cancelled with long reasons, every try was refused as too large.

**The cause.** An order had up to 400 runs, whatever the size of their entries.

**The fix.** The orders that carry entries are cut by their bytes.

**The test.** `large_entries_are_spread_over_orders_that_an_agent_takes` in `crates/cluster/node/src/saved/adoption_tests.rs`.

**The cost.** None.
