# Trips without a car are driven

**Found by** independent testing of the fixes to imports, counts and tolls, which caused it.

**How it showed.** Trips by the mode `Without car` became cars.

**The cause.** `without` was taken for a mere qualifier, whatever followed it.

**The fix.** It is understood only before a word for passengers. Otherwise the mode is refused.

**The test** is `what_may_be_no_further_vehicles_is_refused`.
