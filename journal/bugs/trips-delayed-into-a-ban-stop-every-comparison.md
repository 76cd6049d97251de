# Trips that are delayed into a ban stop every comparison

**Found by** independent testing of studies and verdicts. A queue brought 13 of 2,500 trips to their only street after its hours. The study said `converged`, and `compare` blamed them on any project.

**Cause.** One count stood both for trips that a project cuts off and for those that are only late.

**Fix.** [The two are told apart](../borrowed-routes.md). Late trips make a study warn, and refuse no project.

**Test.** `drawn::borrowing::trips_that_a_queue_delays_into_a_ban_are_reported_and_blamed_on_no_project`.

**Cost.** One more search for each trip that has no lawful route, and a total `late` in edition 5.
