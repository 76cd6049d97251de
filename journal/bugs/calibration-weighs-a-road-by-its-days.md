# A calibration weighs a road by its days

**Who found it.** The developers, who had listed it as a known issue.

**How it showed.** The same mean counts gave another demand if one road had four days, or a count of all vehicles beside its classes.

**The cause, as it was.** The solver fitted each row.

**The fix.** It fits one mean for each road, class and period. A day that is far from the middle one is left out of it, since a dead detector would spoil a mean. A count that its classes add up to has no weight.

**The test.** `a_calibration_gives_one_demand_however_often_a_road_was_counted` in `crates/cli/tests/end_to_end/tallies.rs`.

**The cost.** Calibrations with counts of several days give a somewhat different demand.
