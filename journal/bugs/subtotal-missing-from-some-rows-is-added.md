# A subtotal that some rows lacked was added to its parts

**Who found it.** A reading of the fixes to the importer.

**How it showed.** With one empty cell of `commercial_trucks`, 200 trips became 250.

**The cause.** A subtotal had to add up in every row of the table.

**The fix.** A class or period is judged by the rows that have it. If a class has under half of them and under eight, and its name says nothing, it is loaded and the doubt is told.

**The test.** `a_subtotal_may_be_missing_from_some_rows`, in the import's tests.

**The cost.** Eight rows is a judgment. A subtotal of classes whose parts are all missing from some row is still loaded, unless its name is that of their kind or of a total. Totals are what rules out nearly all of the 4,096 choices of parts, and they no longer agree then. [A later check](../stated-readings.md) mended that case.
