# Toll of one direction is charged in both

**Who found it.** Independent testing of the importer.

**How it showed.** A bridge with `toll:backward=no` took 600 for 300.

**The cause.** A charge applied to all who had no plain `toll=no`.

**The fix.** Charges are kept for each direction. Where tags say who pays, or when, nobody else does.

**The test.** `a_charge_is_paid_once_by_those_whom_it_is_for`, in `crates/models/traffic/import/tests/import/osm_rules.rs`.

**The cost.** None is known.
