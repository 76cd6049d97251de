# A calibration's screenline added up days, and passed a part for the whole

**Who found it.** Independent testing of the readers of files.

**How it showed.** One of two links was counted on three days, and the line had 2,100 vehicles for 900.

**The cause.** `calibrate` had sums of its own, which added every row with the line's name and period.

**The fix.** Those are deleted. All commands sum screenlines in [one way](../tallying-counts.md).

**The test.** `the_same_traffic_meets_the_same_criteria_in_any_shape`, in `crates/cli/tests/end_to_end/tallies.rs`.
