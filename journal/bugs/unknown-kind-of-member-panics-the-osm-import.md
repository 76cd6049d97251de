# Unknown kind of member panics the OSM import

**Who found it.** Independent testing with hostile files.

**How it showed.** The import exited with 101.

**The cause.** osmpbf unwraps the kind, and gives no access to it otherwise.

**The fix.** The panic is caught around that call, and the restriction is listed as damaged.

**The test.** `turn_restrictions_are_obeyed`, in `crates/models/traffic/import/tests/import/osm_rules.rs`.

**The cost.** The library's message still appears on standard error.
