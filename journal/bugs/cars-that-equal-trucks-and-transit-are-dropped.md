# Cars that equalled trucks and transit were dropped

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** In a table of two rows, `car` happened to be `truck` plus `transit`, and was left out as their subtotal.

**The cause.** Varying shares proved a subtotal, however few the rows.

**The fix.** Under eight rows do not prove that cars include trucks, or trucks cars. The doubt is told.

**The test.** `a_subtotal_is_found_past_midnight_for_one_class_and_with_an_empty_part`, in the import's tests.

**The cost.** None.
