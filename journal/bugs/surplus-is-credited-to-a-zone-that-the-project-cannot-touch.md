# `surplus.csv` credited a zone that the project could not touch

**Who found it.** Independent testing of a planning office's work.

**How it showed.** Road works cost 172 hours, and a zone on a separate road was said to gain 32 by them.

**The cause.** Each class's driven hours were shared out among the zones by the router's costs, which smooth over a short closure.

**The fix.** Where demand responds, a loading writes each trip's time and tolls, and the response sums those by origin.

**The test.** `test_a_zones_surplus_is_that_of_its_trips_as_they_were_driven`.

**The cost.** Those loadings have one more table, with a row for each trip and each toll. Every other loading makes one more test at the end of a trip.
