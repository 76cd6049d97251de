# Trucks hid a subtotal of periods

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** 320 trips for 170.

**The cause.** All classes and pairs had to add up at once.

**The fix.** Each class is judged alone, by the pairs that have both the long period and a part of it. Other pairs keep their trips.

**The test.** `a_subtotal_is_found_past_midnight_for_one_class_and_with_an_empty_part`, in the import's tests.

**The cost.** None.
