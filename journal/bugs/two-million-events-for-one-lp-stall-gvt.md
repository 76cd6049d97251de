# Two million events for one LP stalled GVT

**Found by** independent testing of the kernel, with models of its own.

**How it showed.** GVT had not passed that tick after five minutes. The sequential run takes a second.

**The cause.** A visit's time began before its events were sorted, so a long sort left time for one event. The next visit shuffled them, and sorted them all again.

**The fix.** The time begins after the sort, and is as long as that took, up to a second. A flood keeps its order between visits, and is sorted by merging.

**The test.** `a_flood_that_takes_longer_to_sort_than_a_visit_may_last_is_run` in `testing/simulator/tests/limits/visits.rs`.

**The cost.** Sorting a flood takes up to 8 more bytes for each event.
