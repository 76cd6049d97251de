# Capacity per weekday is taken for an hour's

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** `capacity (veh/weekday)` was imported as an hour's.

**The cause.** An unknown divisor was only listed.

**The fix.** A weekday is a day. A capacity with an unknown word for a divisor, and no time, needs `--capacity-scale`.

**The test.** `a_capacity_is_for_an_hour_only_if_its_unit_allows_that`, in `crates/models/traffic/import/tests/import/whole_input.rs`.

**The cost.** `capacity (per carriageway)` is refused too.
