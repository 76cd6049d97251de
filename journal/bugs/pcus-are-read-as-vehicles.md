# Figures that are headed as passenger car units are read as vehicles

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** Demand has a column `HGV (PCU)`, and the network's files give such a truck a `pce` of 2.5. Its 250 units became 250 trucks, which take the room of 625 cars. The import had 650 trips for 500.

**The cause, as it was.** `PLAIN` in `formats/table/stated_units.rs` has `pcu`, `pcus` and `pce` among the words that change nothing. That is right for a capacity or for cars, and wrong for trucks and mixed counts.

**The fix.** Passenger car units are asked about, unless they are of cars. The draft divides them by the size of the class.

**The test.** `a_name_that_would_change_the_trips_is_asked_about_with_its_total` in `crates/models/traffic/import/tests/import/stated_tables.rs`.

**The cost.** Such a table needs its draft checked and saved, once.
