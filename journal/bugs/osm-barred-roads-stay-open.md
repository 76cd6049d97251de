# Cars drove on ways that the map bars to them

**How it showed.** Lists such as `agricultural;forestry`, `access=military`, `oneway:motor_vehicle` and `vehicle:backward=no` were
passed over in silence.

**Cause.** Access was one value of one tag for both directions, and only `oneway` itself was read.

**Fix.** Lists, directions and the forms of `oneway` for cars are read. Values that are not understood are listed as not used, and
barred roads are counted.

**Test.** `cars_keep_off_the_ways_and_directions_that_are_barred_to_them`, in `crates/models/traffic/import/tests/import/osm.rs`.

**Tried against it.** `access=no` with `motor_vehicle=delivery`, or with a value that is not understood, opened the road to every car.
Such a value now leaves the decision to the more general tag. Rules for single lanes, such as `motor_vehicle:lanes`, were passed over,
and are now listed as not used. The test has these cases.
