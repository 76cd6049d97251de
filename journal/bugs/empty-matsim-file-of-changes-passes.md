# Empty MATSim file of changes passes

**Who found it.** Independent testing of the importer.

**How it showed.** An empty file of changes gave a day with none.

**The cause.** No reader looked at the root element.

**The fix.** `Xml::within` demands it, for changes, vehicles and facilities.

**The test.** `the_files_that_a_configuration_names_must_be_what_it_says`, in `crates/models/traffic/import/tests/import/whole_input.rs`.

**The cost.** None is known.
