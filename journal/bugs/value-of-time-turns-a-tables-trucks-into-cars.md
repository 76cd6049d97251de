# Value of time turns a table's trucks into cars

**Who found it.** Independent testing of the importer.

**How it showed.** With a `vot`, 50 trucks drove a link that bars them.

**The cause.** A class made up from the file's name overruled the modes.

**The fix.** It is only for rows that name nothing.

**The test.** `a_tables_figures_reach_the_classes_of_its_rows`, in `crates/models/traffic/import/tests/import/precedence.rs`.

**The cost.** Such a table's classes have other names in the results.
