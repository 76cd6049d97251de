# `measure --against` subtracted unrelated links of unlike cities

**Found by.** Independent testing of traffic and its measures.

**How it showed.** 226 links had a change from a link between other nodes.

**Cause.** Generated links are matched by number, and nothing checked that the cities were alike.

**Fix.** It makes the report's check. If that fails, only the trips are compared.

**Test.** `cities_of_two_sizes_and_at_any_hour_are_compared_by_their_trips_alone` in `crates/cli/tests/end_to_end/measuring.rs`.

**Cost.** None.
