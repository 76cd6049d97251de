# Sharp bend in a toll road pays twice

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** 100 trips paid 600 for 300.

**The cause.** Any turn of over 120 degrees was taken for the opposite carriageway.

**The fix.** Where no other road comes in, it takes 160 degrees.

**The test.** `neither_a_bend_nor_a_free_ramp_adds_a_charge`, in `crates/models/traffic/import/tests/import/osm_rules.rs`.

**The cost.** A sharper bend, or one at which another road comes in, is still paid twice.
