# No turn on red bans the turn

**Who found it.** Independent testing of the importer.

**How it showed.** Trips of 2 km drove 6 km.

**The cause.** Every value that began with `no_` was a ban.

**The fix.** Only the six known turns are. The rest are listed.

**The test.** `turn_restrictions_are_obeyed`, in `crates/models/traffic/import/tests/import/osm_rules.rs`.

**The cost.** None is known.
