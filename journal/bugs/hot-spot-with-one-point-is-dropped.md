# A hot spot with one point was dropped

**Found by.** Independent testing of the traffic model and its measures.

**How it showed.** The run had the digest of the city without it.

**Cause.** A path holds only between its points.

**Fix.** An only point holds from `start` to `end`.

**Test.** `a_hot_spot_with_one_point_stays_there_all_through_the_run`, in `crates/models/traffic/model/tests/traffic/demand.rs`.

**Cost.** Edition 5.
