# Passengers in a heading's brackets are driven

**Found by** independent testing of the fixes to imports, counts and tolls.

**How it showed.** `Car (passenger)` was added to `Car (driver)`.

**The cause.** A column's mode is read without its brackets.

**The fix.** Columns that differ only in brackets are refused if one of those names passengers.

**The test** is `what_may_be_no_further_vehicles_is_refused`.
