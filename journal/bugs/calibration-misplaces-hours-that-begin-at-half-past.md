# Calibration shifted departures by the clock's hours

**Found by** independent testing of studies and verdicts.

**How it showed.** Hourly counts of 1,400 and 600 from 07:30 were fitted as 1,110 and 619.

**Cause.** Slices had the shortest count's length and began at `start`, so one lay half in each count.

**Fix.** They are cut where the counts' periods begin and end. The fit is now 1,410 and 594.

**Test.** `counted_periods_come_back_despite_clones_and_a_bad_detector` in `end_to_end/recovering.rs`.

**Cost.** Counts with staggered periods make more cells.
