# A peak elsewhere made clones of a steady flow queue

**Who found it.** Independent testing of the fix for clones.

**How it showed.** With a peak on unconnected roads, a widening saved 49 hours on 5% of the plans, and 3.5 on all.

**The cause.** Every change in the rate of all trips ended every trip's spell.

**The fix.** An origin or a destination with four trips in the half hour takes those changes only if they explain its own trips clearly better than a
steady rate.

**The test.** `clones_of_a_steady_flow_seldom_overload_a_road_that_has_room`, with its others.

**The cost.** None seen. Trips whose ends are both sparse still go by all, so [other traffic can hide their
rush](traffic-elsewhere-hides-a-rush-on-a-bridge.md), or keep their chance bunches.
