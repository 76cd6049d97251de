# One car pool lane shuts the whole motorway

**Who found it.** Independent testing of the importer.

**How it showed.** A motorway with `hov=designated` and `hov:lanes` was left out.

**The cause.** The way's tag overruled those of its lanes.

**The fix.** The lanes' tags come first.

**The test.** `a_narrower_tag_overrules_only_what_it_speaks_of`, in `crates/models/traffic/import/tests/import/osm_rules.rs`.

**The cost.** None is known.
