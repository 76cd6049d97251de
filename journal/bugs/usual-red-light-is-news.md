# A usual red light is news

**Found by** independent testing of the traffic model. With no project, 95 of 600 drivers left a road with a red of 130 s.

**Cause.** The first vehicle's wait included the red, which the usual time left out and the router then added again.

**Fix.** News is a delay without the red light, and without any time for which the link or its exit was shut. See [the design](../today-less-usual.md).

**Test.** `drawn::days::the_usual_wait_at_a_long_red_is_no_news`, in the end-to-end tests.

**Cost.** Edition 5. A real queue at a signal is heard of as up to one red shorter than it is.
