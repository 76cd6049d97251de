# A calibration added up the days on which a screenline was counted

**Who found it.** Independent testing of a planning office's work.

**How it showed.** With three days of counts it said that 5,280 vehicles crossed the river, where 1,760 did.

**The cause.** `calibrate` had sums of its own, which added every row with the line's name and period.

**The fix.** Those are deleted. All commands sum screenlines in [one way](../tallying-counts.md).

**The test.** `the_same_traffic_meets_the_same_criteria_in_any_shape`, in `crates/cli/tests/end_to_end/tallies.rs`.
