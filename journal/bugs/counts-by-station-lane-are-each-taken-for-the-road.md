# Counts by `station_lane` were each taken for the road

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** Rows under `station_lane` or `Counter channel` were each set against all of a road's traffic.

**The cause.** Any heading with the word `station` or `counter` was taken to name repeated counts.

**The fix.** A heading that also names a part, such as a lane or a turn, names no station. Allowing only labels such as `id` was tried, and refused `station_milepost`. Lanes and channels are added up, and other parts are refused.

**The test.** `a_count_is_the_sum_of_one_stations_lanes_on_one_day`, in `crates/cli/tests/end_to_end/counts.rs`.

**The cost.** `A1` beside `B1` under `station_lane` is refused, since they may be one lane or two.
