# An unfinished trip pays all the tolls of its route

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** Trips with a distance of 0 had paid for a link 10 km ahead.

**The cause, as it was.** The toll was summed along the whole plan.

**The fix.** It is summed over the links that make up the trip's distance.

**The test.** `an_unfinished_trip_has_paid_only_the_tolls_behind_it` in `python/tests/test_feedback.py`.

**The cost.** None.
