# A northern hot spot landed further south

**Found by.** Independent testing of the traffic model and its measures.

**How it showed.** A spot of origins at y = 0.95 had its trips start at 0.76.

**Cause.** Origins were mirrored at the last whole band of rows.

**Fix.** A spot within one radius of a last band that stops short is spread over the intersections that exist. Spots further south keep the mirror, so their far tails start no trips in that band: the main job's digests depend on it.

**Test.** `a_hot_spot_of_origins_reaches_a_last_band_that_stops_short`, in `crates/models/traffic/model/tests/traffic/demand.rs`.

**Cost.** Edition 5.
