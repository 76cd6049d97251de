# Delivery hours open a barred street to everyone

**Who found it.** Independent testing of the importer.

**How it showed.** All 200 cars drove a street with `motor_vehicle=no` in its hours for deliveries.

**The cause.** A conditional value replaced the plain one, and was then passed over.

**The fix.** A value that does not speak for all leaves the plain one, and is listed.

**The test.** `a_narrower_tag_overrules_only_what_it_speaks_of`, in `crates/models/traffic/import/tests/import/osm_rules.rs`.

**The cost.** None is known.
