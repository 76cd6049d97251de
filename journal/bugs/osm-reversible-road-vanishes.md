# A reversible road vanished

**How it showed.** A trip of 1 km went 5 km round the block, and the import said nothing.

**Cause.** `oneway=reversible` was treated as no road.

**Fix.** It is opened both ways with its lanes shared out, and its hours are listed as not used.

**Test.** `a_reversible_road_is_kept_and_its_hours_are_listed_as_not_used`, in `crates/models/traffic/import/tests/import/osm.rs`.

**Tried against it.** The fix was read for cases that it misses, and none was found. No variant was run.
