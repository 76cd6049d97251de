# Cars drive to ActivitySim's destination, and not to where they park

**Who found it.** A review of the design, against ActivitySim's source.

**How it showed.** All 40 cars that park in zone 3 drove to zone 2, and the column was not listed as unused.

**The cause, as it was.** All the other columns of such a list were taken unread.

**The fix.** A car ends its trip at its parking zone, and the tour's next trip begins there, by the order of the trips' ids. Unread columns that name a place are listed.

**The test.** `drawn_lists_give_the_vehicles_of_its_own_matrices` in `crates/models/traffic/import/tests/import/activitysim.rs`.

**The cost.** A list with parking zones is read twice, with 40 bytes for each trip.
