# The usual queue at an arrow diverts through traffic

**Found by** independent testing of the fixes to lanes, signals and routes. With no surprise, 742 of 1,500 through drivers took a longer road.

**Cause.** That of [the usual queue for an arrow](usual-queue-for-an-arrow-is-news.md), whose fix the tested build lacked: one group's wait was set against the mean of all.

**Fix.** The same. Nobody diverts, and the day has the study's 185.0 hours.

**Test.** `drawn::days::nor_does_through_traffic_go_round_it`, in the end-to-end tests.

**Cost.** None of its own.
