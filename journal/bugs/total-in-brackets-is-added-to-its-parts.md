# A total in brackets is added to its parts

**This is open.** Independent testing of the fixes to imports found it. `9ef12375` has it too.

**How it shows.** `Truck (total)` is added to `Truck (medium)` and `Truck (heavy)`.

**The cause.** Brackets are no part of a class's name, so the parts merge before sums are looked for. No fix was tried.

**The test** is among the known issues.
