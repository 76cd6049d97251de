# Trips that a project connects for some hours were dropped

**Found by** independent testing of [the fix that drives such trips](road-to-a-cut-off-place-gets-no-verdict.md). A project let trucks in until 07:25, and was said to have no effect.

**Cause.** All trips of a period were routed at its middle.

**Fix.** Where any ban has hours, each is routed in the minute in which it leaves.

**Test.** `verdicts::so_it_is_not_if_it_connects_them_for_a_third_of_their_period`.

**Cost.** On such roads, two searches for each origin, class and minute that has a skipped trip.
