# A calibration kept a detector's dead days

**Who found it.** An independent tester, who tried to break the fix that brought it in. No release had it.

**How it showed.** A road that was counted as 600, 0 and 0 was fitted to 0, and the demand fell from 1,200 trips to 666.

**The cause.** Odd days were judged against the middle one, which was dead.

**The fix.** Days with next to no vehicles are left out first.

**The test.** `a_calibration_gives_one_demand_however_often_a_road_was_counted` in `crates/cli/tests/end_to_end/tallies.rs`.
