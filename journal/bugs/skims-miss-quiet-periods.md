# Quiet periods had no skims

**How it showed.** In a study of 400,000 trips, half hours of the night had none.

**Cause.** The periods were taken from the sample on which the gap is measured.

**Fix.** They are taken from all the plans, as the routes are written.

**Test.** `every_period_in_which_a_trip_departs_has_skims`, in `crates/cli/tests/end_to_end/skims.rs`.

**Tried against it.** Single trips at midnight, on each side of a period's edge and on the second and third days, periods of 7 minutes and
of a day, a `start` at 07:29:10, an early `end` and a study with no trip all had the right periods.
