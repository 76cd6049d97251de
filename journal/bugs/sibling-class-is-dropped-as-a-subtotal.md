# Sibling class is dropped as a subtotal

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** Trucks split 50, 30 and 20% made 300 trips for 600.

**The cause.** Only meanings were compared, so `light_truck` could include `heavy_truck`.

**The fix.** Unless it is called a sum, a class includes only those whose names have all that narrows its own (`covers`). Cars are never just vans and taxis.

**The test.** `no_trip_is_lost_to_a_word_of_its_heading`, in `crates/models/traffic/import/tests/import/trip_lists.rs`.

**The cost.** A subtotal under a narrower name than its parts, with neither `total` nor `all`, is loaded.
