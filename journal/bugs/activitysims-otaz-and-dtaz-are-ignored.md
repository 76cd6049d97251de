# ActivitySim's micro-zones are taken for zones

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** All 60 trips from zone 1 to zone 2 were driven from 3 to 5 and from 4 to 6.

**The cause, as it was.** `origin` came before `o_taz` in the dictionary, each end was chosen by itself, and the table of land use was not read.

**The fix.** Both ends are chosen as a pair, and `otaz` and `dtaz` come first. Without them, micro-zones are looked up in the table of land use. A `TAZ` of 0 shows that zones were renumbered, and is refused.

**The test.** `drawn_lists_give_the_vehicles_of_its_own_matrices` in `crates/models/traffic/import/tests/import/activitysim.rs`.

**The cost.** The table of land use is read. A network whose zones are the micro-zones needs that file kept elsewhere.
