# Subtotals are loaded as further trips

**Who found it.** Independent testing of the importer.

**How it showed.** `SOV,HOV2,Total auto,Truck` gave 1,100 trips for 580. A class `total` doubled trips, and `car_2025` was added to `car_2045`.

**The cause.** Any heading or class with a vehicle's word in it was further trips.

**The fix.** Subtotals are told by their figures. Measures are listed, and different years are refused.

**The test.** `no_trip_is_counted_twice`, in `crates/models/traffic/import/tests/import/trip_lists.rs`.

**The cost.** A class that equals the sum of others by chance, on every pair, is left out and listed.
