# Decimal mark does not reach a map's zones

**Who found it.** Independent testing of the importer.

**How it showed.** A map's `zone.csv` was refused with advice to give `--decimal-mark`, even with it.

**The cause.** Each reader had to pass the option on.

**The fix.** The one opener has it.

**The test.** `a_maps_zones_have_the_decimal_mark`, in `crates/models/traffic/import/tests/import/osm_rules.rs`.

**The cost.** None is known.
