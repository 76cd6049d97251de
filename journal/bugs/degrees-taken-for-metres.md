# Degrees were taken for metres under most geographic systems

**How it showed.** Under EPSG:4283 a radius of 50 m shut the whole network, and a link measured on the map was 5 mm long.

**Cause.** Only four codes counted as longitudes and latitudes.

**Fix.** Unless the code is in a block of projected systems, the coordinates decide: they are degrees if all lie in the range of
degrees. Outside EPSG's block of geographic codes, some must also have fractions.

**Test.** `degrees_are_known_under_any_geographic_system`, in `crates/models/traffic/import/tests/import/coordinates.rs`.
