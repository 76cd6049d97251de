# An OMX matrix such as `TRUCK_AM` loses the size and value of time of its class

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** `use_definition.csv` gives `truck` a `pce` of 2.5, and the matrix is `TRUCK_AM`. The trucks had a `pce` of 1.

**The cause, as it was.** `add` in `demand_tables/mod.rs` takes the matrix's whole name for a class, and `Modes::class` finds no definition of that. Headings first lose their periods and words such as `trips`.

**The fix.** A matrix's name is read as a heading is, if the network's files define the class that is left.

**The test.** `a_matrix_that_is_named_for_a_period_has_its_classs_figures` in `crates/models/traffic/import/tests/import/omx.rs`.

**The cost.** That class is then called `truck`, and no longer `truck_am`.
