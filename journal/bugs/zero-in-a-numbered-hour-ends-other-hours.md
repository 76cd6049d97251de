# A zero in an hour that was only a number ended other hours' trips

**Found by** the author of the rules for zeros, by reading.

**How it showed.** With a column `hour`, one zero made the project's table cover the whole day, so the trips of hours that it lacked were dropped.

**Cause.** What a number means is settled after all rows have been read, and the zeros were placed without that.

**Fix.** They take their hours from the same reading as the other rows.

**Test.** `a_zero_in_an_hour_that_is_only_a_number_ends_no_other_hours_trips`, in `crates/models/traffic/import/tests/import/other_demands.rs`.

**Cost.** None.
