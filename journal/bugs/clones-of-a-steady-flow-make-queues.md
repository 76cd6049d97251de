# Clones of a steady flow made queues

**Who found it.** Independent testing of the fix for clones.

**How it showed.** On 5% of random plans a widening saved 48 hours, where it saves 3.5 on all of them.

**The cause.** A trip's clones kept to its five minutes, so three trips that fell there by chance became 720 an hour.

**The fix.** They spread over [its steady spell](../imports-without-guesses.md#clones).

**The test.** `clones_of_a_steady_flow_seldom_overload_a_road_that_has_room`.

**The cost.** Each process that starts clones of plans reads all the sample's departures once.
