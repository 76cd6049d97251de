# Equal tables did not cancel if only one had a profile

**Who found it.** Independent testing of a planning office's work.

**How it showed.** They added 399 trips and dropped 399.

**The cause.** The cells were matched by their periods.

**The fix.** That of [a table at another scale](projects-table-is-read-at-another-scale.md), which was made before this reproducer was run again. The base's volumes are shared among the project's periods first.

**The test.** `new_trips_follow_the_profile_and_another_profile_moves_trips_in_time`.

**The cost.** That of the same fix.
