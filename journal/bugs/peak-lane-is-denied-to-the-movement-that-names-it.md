# A peak-hour lane is denied to the movement that names it

**Found by** independent testing of the fixes to lanes, signals and routes. 73 hours became 469.

**Cause.** Only the main group gained the lane, and a tie in usual lanes made that the right turn.

**Fix.** A group with none of the usual lanes is not the main one, a tie goes to that which names more lanes, and any group gains the lanes that it names.

**Test.** `signal_lanes::a_movement_has_the_peak_lane_that_it_names`.

**Cost.** None.
