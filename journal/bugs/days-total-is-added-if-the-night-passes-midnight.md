# A day's total was added if the night passed midnight

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** 840 trips for 420.

**The cause.** A night that ends at 30:00 lay outside the day.

**The fix.** Periods hold each other round the clock. One that holds several and is not their sum is still loaded, but the doubt is told.

**The test.** `a_subtotal_is_found_past_midnight_for_one_class_and_with_an_empty_part`, in the import's tests.

**The cost.** Two peaks beside a larger daily total are still added up, with that warning: the long period may as well be other trips.
