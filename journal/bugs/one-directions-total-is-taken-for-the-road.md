# One direction's total is taken for the road

**Found by** independent testing of the fixes to imports, counts and tolls, which caused it.

**How it showed.** `EB Total` was within 2% of `WB 1` plus `WB 2`, and 1,005 trips were calibrated to 516.

**The cause.** The figures were trusted against the names.

**The fix.** A row is no sum of lanes that have another direction, or numbers outside its own. Such a file is refused.

**The test** is a case in `crates/cli/tests/end_to_end/counts.rs`.
