# Evening period gets the morning's tolls

**Who found it.** Independent testing of the importer.

**How it showed.** Period 3, listed alone, paid `VDF_tollauto1`: 100 for 400.

**The cause.** Columns were paired with periods by position.

**The fix.** They go by `demand_period_id`, and those left over are listed.

**The test.** `a_period_has_the_tolls_of_its_own_number`, in `crates/models/traffic/import/tests/import/precedence.rs`.

**The cost.** None is known.
