# A table's pce is lost if its rows name a class

**Who found it.** Independent testing of the importer.

**How it showed.** Trucks had a size of 1 in spite of `pce = 2.5`.

**The cause.** The figures were tied to a class that had no trips.

**The fix.** They go to every class of the table's rows, and a definition of `truck` serves `trucks`.

**The test.** `a_tables_figures_reach_the_classes_of_its_rows`, in `crates/models/traffic/import/tests/import/precedence.rs`.

**The cost.** None is known.
