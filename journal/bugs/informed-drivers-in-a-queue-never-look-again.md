# Informed drivers in a queue never look again

**Found by** independent testing of the traffic model. Drivers stood at a fork for half an hour, and then drove towards a closure. It cost 1,025 vehicle-hours, and now 132.

**Cause.** Only a moving vehicle could go by way of a desk.

**Fix.** Those near the head of a queue send a question. One who then turns off joins the lane group of the new turn. See [the design](../today-less-usual.md).

**Test.** `drawn::days::drivers_who_stand_in_a_queue_hear_of_a_closure`, in the end-to-end tests.

**Cost.** Edition 5, and two events for each question.
