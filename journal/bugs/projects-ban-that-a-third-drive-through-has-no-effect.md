# A project's ban that a third of the trips drive through has no effect

**Found by** independent testing of the fixes to lanes, signals and routes. The verdict was `none`, settled, and had no warning.

**Cause.** Late trips no longer refused a project, and no comparison looked at their number.

**Fix.** A verdict compares the late trips of its two cases. If the project adds over 1% of all trips, it has the doubt `broken_bans`, since the model has no time for a trip with no lawful way. Fewer get a warning. Refusing at the first late trip would again stop comparisons for a passing queue.

**Test.** `signal_lanes::a_ban_that_a_queue_drives_through_has_no_verdict`.

**Cost.** Such a project gets no verdict. The thresholds are judged, not measured.
