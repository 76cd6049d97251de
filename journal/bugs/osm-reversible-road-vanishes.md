# A reversible road vanished

**How it showed.** A trip of 1 km went 5 km round the block, and the import said nothing.

**Cause.** `oneway=reversible` was treated as no road.

**Fix.** It is opened both ways with its lanes shared out, and its hours are listed as not used.

**Test.** `a_reversible_road_is_kept_and_its_hours_are_listed_as_not_used`, in `crates/models/traffic/import/tests/import/osm.rs`.

**Tried against it.** `alternating`, `yes;-1`, a reversible motorway and `oneway:motor_vehicle=reversible` were kept and listed. Two roads
still vanished from the results: `highway=road`, which is now read as a residential street, and one with `access=no` and
`access:conditional`, which is now listed as not used. `cars_keep_off_the_ways_and_directions_that_are_barred_to_them` has both.
