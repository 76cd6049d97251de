# Car pools with passengers in their name were skipped

**Who found it.** Independent testing of the fixes.

**How it showed.** `SOV` and `Carpool (2 passengers)` made 100 trips for 140.

**The cause.** A mode was driven only if all its words were understood, but one word was enough to skip it.

**The fix.** Skipping needs every word too. A name that may mean riders or their vehicle is refused. `passenger veh`, `pass. car` and `Car without passengers` are driven.

**The test.** `a_mode_that_may_be_riders_or_their_vehicle_is_refused`, in `crates/models/traffic/import/tests/import/trip_lists.rs`.

**The cost.** `Carpool (2 passengers)`, `HOV 3+ pax` and `Passenger - car` need `--modes`. No figure can tell riders from vehicles.
