# Road for authorized vehicles admits everyone

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** Trips took 120 s over a link for `authorized_vehicles`, where the way round takes 300 s.

**The cause.** The word `vehicles` was enough to mean all traffic.

**The fix.** Beside unknown words it is an unknown use, which `use_group.csv` must explain if it could make a difference.

**The test.** `a_road_for_some_vehicles_is_not_opened_to_all`, in `crates/models/traffic/import/tests/import/whole_input.rs`.

**The cost.** Such a network is refused until the use is explained.
