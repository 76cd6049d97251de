# A missing count of taxis makes them cars

**Found by** independent testing of the fixes to imports, counts and tolls, which caused it.

**How it showed.** One road's count of taxis was `n/a`, and 1,100 right trips were calibrated to 949.

**The cause.** The row was dropped before it could show that taxis are counted apart there.

**The fix.** A class is apart wherever it has rows on all of a count's links, with figures or without.

**The test** is a case in `crates/cli/tests/end_to_end/counts.rs`.
