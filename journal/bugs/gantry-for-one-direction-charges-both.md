# OpenStreetMap's toll gantry with a `direction` charges both directions

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** `highway=toll_gantry` with a `charge` and `direction=forward` on a two-way road, as at a cordon that charges only those who enter. 150 cars pay, and only 100 go that way. As `barrier=toll_booth` it charges 100.

**The cause, as it was.** `Charges::of` in `import/src/formats/osm/tolls.rs` heeds `direction` only beside a `barrier`.

**The fix.** A gantry's `direction` counts as a booth's does.

**The test.** The tolls of `crates/models/traffic/import/tests/import/osm_rules.rs`.

**The cost.** None.
