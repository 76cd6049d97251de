# Shared rides get a car for each person, unless their column is headed as modes

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** A table with a column for each mode gave 490 cars for 380.

**The cause, as it was.** Only a column of modes was checked for persons who share cars.

**The fix.** The same check serves headings and columns of classes. There it always asks, since ActivitySim's matrices have the same names and count cars.

**The test.** `shared_rides_are_asked_about_wherever_they_may_be_persons` in `crates/models/traffic/import/tests/import/activitysim.rs`.

**The cost.** A wide table with car pools beside walkers or transit now needs its draft saved.
