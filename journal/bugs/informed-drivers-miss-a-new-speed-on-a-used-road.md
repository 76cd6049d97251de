# Informed drivers miss a new speed on a used road

**Found by** independent testing of the traffic model. None of 40 took a road that now saved them six minutes.

**Cause.** The study's whole time for a link was carried over, with its old free flow.

**Fix.** Only the delay is carried over, as measured on the usual roads. See [the design](../today-less-usual.md).

**Test.** `drawn::days::a_new_speed_counts_on_a_road_that_had_a_queue`, in the end-to-end tests.

**Cost.** Edition 5, and a second graph of the roads on each machine.
