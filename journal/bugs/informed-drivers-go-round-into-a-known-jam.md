# Informed drivers go round into a known jam

**Found by** independent testing of the traffic model. Trips of 9 minutes took two hours, where waiting took under 20 minutes.

**Cause.** At the barrier a second decision was made, with no news and no threshold.

**Fix.** There is one decision, made at a desk. A driver is due for it as soon as a link of the route shuts, and asks before setting out from a fork. See [the design](../today-less-usual.md).

**Test.** `drawn::days::nobody_goes_round_a_closure_into_a_jam_that_is_in_the_news`, in the end-to-end tests.

**Cost.** Edition 5, and one or two more events for each trip if anyone is informed.
