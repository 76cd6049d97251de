# A sum of lanes was added to its lanes

**Who found it.** Independent testing of the fixes.

**How it showed.** With a row for `All Vehicles` or `Lane 1+2`, 600 trips were calibrated to 895.

**The cause.** [The fix before](all-purpose-lanes-are-taken-for-totals.md) knew too few words for sums.

**The fix.** A name that begins like a sum is one, unless it has a word for a kind of lane.

**The test.** Cases in `crates/cli/tests/end_to_end/counts.rs`.

**The cost.** It is still a list of words. `All traffic` may be either, and is refused beside other lanes.
