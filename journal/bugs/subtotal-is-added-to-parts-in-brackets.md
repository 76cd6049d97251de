# A subtotal is added to parts in brackets

**Found by** independent testing of the fixes to imports, counts and tolls, which caused it.

**How it showed.** `Trucks` was added to `Truck (M)` and `Truck (H)`: 387 trips for 300.

**The cause.** Brackets are no part of a class's name, so the parts merge before sums are looked for.

**The fix.** Such letters are refused beside a column that may be their sum. Whole words in brackets, as in `Truck (medium)`, [had the bug for longer](total-in-brackets-is-added-to-its-parts.md).

**The test** is `what_may_be_no_further_vehicles_is_refused`.
