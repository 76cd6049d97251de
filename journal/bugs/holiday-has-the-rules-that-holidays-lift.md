# Holiday has the rules that holidays lift

**Who found it.** Independent testing of the importer.

**How it showed.** A street with `PH off` was shut with `--day holiday`.

**The cause.** The holiday became a plain Sunday.

**The fix.** `PH` holds on that day.

**The test.** `a_narrower_tag_overrules_only_what_it_speaks_of`, in `crates/models/traffic/import/tests/import/osm_rules.rs`.

**The cost.** None is known.
