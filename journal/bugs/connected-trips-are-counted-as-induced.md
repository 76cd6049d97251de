# Trips that a project connects were counted as induced

**Found by** the author of the surplus's split, by reading.

**How it showed.** The page and the terminal took the difference between the cases' trips for induced traffic, though a causeway's 30 trips had only lacked a way.

**Cause.** The verdict did not say how many there were.

**Fix.** It has `trips_connected`, which both take off.

**Test.** `test_a_project_that_connects_trips_has_no_ratio`, in `python/tests/test_surplus.py`.

**Cost.** None.
