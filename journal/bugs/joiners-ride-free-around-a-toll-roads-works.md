# Joiners ride free around a toll road's works

**Who found it.** Independent testing of the first fix for [night works](night-works-put-a-toll-on-a-free-link.md), which caused it.

**How it showed.** Trips joined a toll road by the bypass of works that lasted 20 minutes, and 600 paid 498 tolls.

**The cause.** The bypass changed between free and tolled while vehicles were on it.

**The fix.** That change was undone, so it is one or the other for a whole run.

**The test.** `toll_roads::a_bypass_of_works_is_part_of_a_toll_road_unless_they_end_before_the_run` has works that begin and end among the trips, but no queue.
