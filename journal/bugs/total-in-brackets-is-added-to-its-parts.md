# A total in brackets is added to its parts

Independent testing of the fixes to imports found it. `9ef12375` has it too.

**How it shows.** `Truck (total)` is added to `Truck (medium)` and `Truck (heavy)`.

**The cause.** Brackets are no part of a class's name, so the parts merge before sums are looked for.

**The fix.** Sums are checked between columns, before they become classes: [stated readings](../stated-readings.md).

**The test** is `what_are_no_further_vehicles_are_not_added`.
