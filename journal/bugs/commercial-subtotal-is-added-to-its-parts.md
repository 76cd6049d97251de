# The subtotal `commercial_trucks` was added to its parts

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** 1,200 trips were imported for 900.

**The cause.** The figures were compared only if the names suggested a sum.

**The fix.** They are compared whatever the names. [The design](../imports-without-guesses.md) has the reasons.

**The test.** `the_figures_show_a_subtotal_whatever_it_is_called`, in the import's tests.

**The cost.** A table of three classes or more is held once more while it is compared.
