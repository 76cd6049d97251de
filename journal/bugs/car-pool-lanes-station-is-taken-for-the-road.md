# A car pool lane's station was taken for the road

**Who found it.** Independent testing of the fixes to the importer, one of which caused it.

**How it showed.** `calibrate` cut a right demand of 1,000 to 825.

**The cause.** Stations whose lanes had different prefixes were each taken to span the road.

**The fix.** That now needs the station's own name in its lanes'. Lanes named by kind or direction are added up across stations.

**The test.** `a_count_is_the_sum_of_one_stations_lanes_on_one_day`, in `crates/cli/tests/end_to_end/counts.rs`.

**The cost.** Other stations with no lane in common are refused with the doubt.
