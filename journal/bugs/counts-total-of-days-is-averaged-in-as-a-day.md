# A total of days is averaged in as a day

**Who found it.** Independent testing of planners' tables.

**How it showed.** Days of 380 and 420 gave 533. Stations `12_EB` and `12_WB` were averaged, and not added.

**The cause, as it was.** The values of a column of dates or stations were never looked at.

**The fix.** A total among a road's days or stations is passed over. Stations that name different directions are asked about.

**The test.** `a_road_is_counted_once_whatever_its_days_stations_and_classes_are_called` in `crates/cli/tests/end_to_end/tallies.rs`.

**The cost.** None.
