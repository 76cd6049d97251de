# A ban that a queue runs into got no verdict

**Found by** independent testing of the fixes to lanes, signals and routes. [An earlier fix](projects-ban-that-a-third-drive-through-has-no-effect.md) only withheld the verdict.

**Cause.** A driver who was delayed into a ban drove on, so the ban cost nothing.

**Fix.** In a comparison, [one who has no other way waits for its end](../trips-with-no-way.md).

**Test.** `signal_lanes::a_ban_that_ends_costs_those_who_must_wait_for_that_as_much_as_a_closure`, against a calculation by hand.

**Cost.** A search for each driver who meets a ban in a comparison's loading. A ban that never ends has no finite cost, and a loading cannot see one of over two links. Those still get no verdict.
