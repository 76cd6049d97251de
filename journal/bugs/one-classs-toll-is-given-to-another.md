# One class's toll is given to another

**Who found it.** Independent testing of the importer.

**How it showed.** Vans and taxis got the exemption of motorcycles: 300 for 900.

**The cause.** Tolls had a matcher of their own, by first like meaning.

**The fix.** They share `Modes::fit` with uses, and the best fit counts.

**The test.** `a_class_pays_the_toll_that_fits_it_best`, in `crates/models/traffic/import/tests/import/precedence.rs`.

**The cost.** None is known.
