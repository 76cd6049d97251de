# Word in brackets drops a column of trips

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** `Cars` and `Trucks (over 12 m)` made 300 trips for 400.

**The cause.** Any length or time in brackets made a column a measure.

**The fix.** A length after a number is a size, `(hour)` is a rate, and `(s)` joined to a noun of traffic is its plural.

**The test.** `no_trip_is_lost_to_a_word_of_its_heading`, in `crates/models/traffic/import/tests/import/trip_lists.rs`.

**The cost.** The unit of `length (0.1 km)` is listed as not used.
