# On a divided road, a count of both directions was set against one carriageway

**Who found it.** Independent testing of a planner's files.

**How it showed.** `calibrate` made about 1,800 trips of a right 1,200.

**The cause.** The way back was sought between the same two nodes, and nothing was said if there was none.

**The fix.** Such a count is not used, and a warning says how to give it. To refuse the file would have stopped those that say `Both` on every row, ramps included.

**The test.** `a_count_of_both_directions_is_never_set_against_one`, in `crates/cli/tests/end_to_end/tallies.rs`.

**The cost.** A one-way street's count is passed over if it says `Both`. `Total` and `All` still mean whatever the link has, so on a divided road they count one carriageway.
