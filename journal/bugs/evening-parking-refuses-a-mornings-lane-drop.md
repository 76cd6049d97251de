# Evening parking refuses a morning's lane drop

**Found by** independent testing of the fixes to lanes, signals and routes. Taking one lane of two was refused, since the link has one from 20:00.

**Cause.** The edit's check was applied to each spell of the day.

**Fix.** A spell that is left no lane is a closure. The project is refused, with the link's name, only if that holds of its usual lanes or of all the table's hours.

**Test.** `signal_lanes::a_lane_can_be_taken_from_a_link_that_has_only_one_in_other_hours`.

**Cost.** None.
