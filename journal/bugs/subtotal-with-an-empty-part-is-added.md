# A subtotal with an empty part was added

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** 280 trips for 240, with `hov3` all zeros.

**The cause.** A class with no trips was forgotten, and a sum needed two parts.

**The fix.** A class that equals one other is a subtotal if its name stands for that one and for an empty one.

**The test.** `a_subtotal_is_found_past_midnight_for_one_class_and_with_an_empty_part`, in the import's tests.

**The cost.** None.
