# Degrees were taken for metres under most geographic systems

**How it showed.** Under EPSG:4283 a radius of 50 m shut the whole network, and a link measured on the map was 5 mm long.

**Cause.** Only four codes counted as longitudes and latitudes.

**Fix.** Unless the code is in a block of projected systems, the coordinates decide: they are degrees if all lie in the range of
degrees. Outside EPSG's block of geographic codes, some must also have fractions.

**Test.** `degrees_are_known_under_any_geographic_system`, in `crates/models/traffic/import/tests/import/coordinates.rs`.

**Tried against it.** Two things broke it. One node at -9999, or at 0,0 with no stated system, turned the map back into metres; now
three quarters of the nodes decide. And the fix took a small drawing whose system is called `local` for degrees; such names now mean a
flat map in any unit. See `a_node_with_no_real_place_does_not_turn_degrees_into_metres` and
`a_small_map_that_is_called_flat_is_not_in_degrees`.
