# Each of ActivitySim's taxi rows is a vehicle

**Who found it.** A review of the design, against ActivitySim's source.

**How it showed.** 600 rows gave 600 vehicles, where its examples make 260.

**The cause, as it was.** Only car pools were divided by an occupancy.

**The fix.** A taxi or a single ride holds 2, and a shared ride 3.33, as in its examples of SEMCOG and MWCOG. That is a listed guess.

**The test.** `drawn_lists_give_the_vehicles_of_its_own_matrices` in `crates/models/traffic/import/tests/import/activitysim.rs`.

**The cost.** Earlier imports had about twice as many of these vehicles.
