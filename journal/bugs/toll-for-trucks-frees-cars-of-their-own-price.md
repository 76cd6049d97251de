# Toll for trucks frees cars of their own price

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** With `toll:hgv=yes` and `charge=3 EUR/motorcar; 9 EUR/hgv`, cars paid nothing.

**The cause.** Only a key of its own made a price a class's own.

**The fix.** So does its unit, unless the tags limit the toll to some hours or one direction.

**The test.** `a_charge_is_paid_once_by_those_whom_it_is_for`, in `crates/models/traffic/import/tests/import/osm_rules.rs`.

**The cost.** None known.
