# A record that began again forgot its guests

**Who found it.** Independent testing of the change that took the clocks out of cancels, which had caused it.

**How it showed.** With etcd intact and the host's disk empty, a complete list lacked seven runs that only guests had.

**The cause.** Only the catalog's guests were awaited, and the record keeps just its last 128 changes.

**The fix.** A new census first enters the guests that the record names.

**The test.** `a_record_waits_for_the_guests_that_it_names_though_the_catalog_has_lost_them`, in `crates/engine/coordinator/src/census/tests.rs`.

**The cost.** None.
