# `measure` aborted on a run with a very late start

**Found by.** Independent testing with extreme input.

**How it showed.** It asked for 48 GB for 50 trips.

**Cause.** It kept a count for every minute since midnight.

**Fix.** It keeps only the minutes that have departures.

**Test.** `cities_of_two_sizes_and_at_any_hour_are_compared_by_their_trips_alone` in `crates/cli/tests/end_to_end/measuring.rs`.

**Cost.** None.
