# A subtotal over periods was added to its parts

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** Rows for two hours and for their sum were all loaded.

**The cause.** Only classes were compared.

**The fix.** A period that equals the shortest ones within it, in every row, is left out and listed.

**The test.** `the_figures_show_a_subtotal_whatever_it_is_called`, in the import's tests.

**The cost.** None unless periods lie within others.
