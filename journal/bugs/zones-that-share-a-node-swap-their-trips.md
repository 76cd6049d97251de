# A zone that shared a node lost its trips to the other

**Found by.** Independent testing of traffic and its measures.

**How it showed.** Zones with 100 and 500 trips got 600 and none.

**Cause.** A trip's zone was taken to be the first at its node.

**Fix.** Where zones share a node, `network.bin` keeps each trip's two zones. A comparison's sums keep the first. For an earlier import those zones' figures are empty.

**Test.** `zones_that_share_a_node_and_a_class_named_all_keep_their_own_trips` in `crates/cli/tests/end_to_end/measuring.rs`. The importer has `trips_keep_their_zones_where_those_share_a_node`.

**Cost.** It belongs to version 10 of the file. `trip_sums.parquet` has one more column.
