# A bus lane against a one-way street was given to the cars

**How it showed.** `lanes=2` with `lanes:backward=1` gave cars two lanes.

**Cause.** The other direction's lanes were subtracted only if cars could use it.

**Fix.** They are always subtracted. Without `lanes:backward`, the lanes of buses in that direction are, or one if buses are
exempt from `oneway`.

**Test.** `a_lane_that_runs_against_a_one_way_street_is_not_for_cars`, in `crates/models/traffic/import/tests/import/osm.rs`.

**Tried against it.** The lane was still the cars' if it was shown only by `bus:backward`, by `psv:lanes:backward`, or by
`oneway:motorcar` on a street that is otherwise two-way. These are now read, and are in the tests.

**Tried again.** `oneway:bus=-1` still left the lane to the cars, and is now in the test.
