# Passenger vehicles are taken for passengers

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** `Passenger vehicles` and `Trucks` made 100 trips for 400. `Car with passenger` and `Car EZ Pass` were not driven.

**The cause.** `vehicles` was dropped as a word for volume, and a rider was told by the next word alone.

**The fix.** `vehicles` stays after `passenger`. Words of size are looked past, and `with passenger` and `EZ Pass` describe the car.

**The test.** `no_trip_is_lost_to_a_word_of_its_heading`, in `crates/models/traffic/import/tests/import/trip_lists.rs`.

**The cost.** None known.
