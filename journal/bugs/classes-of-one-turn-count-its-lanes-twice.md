# Two classes of one turn each get all its lanes

**Found by** independent testing of the fixes to lanes, signals and routes. 2,940 an hour crossed, where two lanes in all the greens pass 2,000.

**Cause.** A lane counted once within a group, but not across groups.

**Fix.** The flow of shared lanes in common greens is taken off the groups' total, and the link's meter holds them to the rest.

**Test.** `signal_lanes::classes_that_share_lanes_are_no_faster_than_if_all_had_every_green`.

**Cost.** Such a link is metered, and books nobody ahead. The bound is loose in two ways: a class has all its lanes in all its greens, and the meter is the whole link's, so an idle turn leaves its part to the others.
