# Ramp tagged free is charged

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** A ramp with `toll=no` bore the charge of the road that it joins.

**The cause.** A denied toll was not told from an unstated one.

**The fix.** Such a ramp is not charged, and is listed.

**The test.** `neither_a_bend_nor_a_free_ramp_adds_a_charge`, in `crates/models/traffic/import/tests/import/osm_rules.rs`.

**The cost.** Those who join by it pay nothing for the road.
