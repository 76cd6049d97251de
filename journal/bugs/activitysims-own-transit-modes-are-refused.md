# The transit modes of ActivitySim's own examples are refused

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** `WALK_AB`, `PNR_MR` and `KNR_ALLTRN` stopped the guide's import.

**The cause, as it was.** The dictionary listed each such mode whole.

**The fix.** A mode that begins with `WALK_`, `PNR_` or `KNR_`, and names no vehicle, is not driven.

**The test.** `drawn_lists_give_the_vehicles_of_its_own_matrices` in `crates/models/traffic/import/tests/import/activitysim.rs`.

**The cost.** None.
