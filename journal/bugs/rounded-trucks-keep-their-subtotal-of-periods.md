# Rounded trucks kept their subtotal of periods

**Who found it.** Independent testing of the fixes to the importer, one of which caused it.

**How it showed.** 215 trips for 182.

**The cause.** Each class had to agree to within 2% by itself.

**The fix.** One class proves a period a subtotal, or all do together. Every class that misses only by rounding then loses it.

**The test.** `a_subtotal_is_found_past_midnight_for_one_class_and_with_an_empty_part`, in the import's tests.

**The cost.** None.
