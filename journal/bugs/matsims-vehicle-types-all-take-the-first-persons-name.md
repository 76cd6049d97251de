# MATSim's types of vehicle all become the class of the first person's type, so a toll for diesels is charged to all

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** `vehiclesSource = fromVehiclesData`, with several types of car of one size, as in any study of emissions or of a low-emission zone. 10 diesels and 90 electric cars are 100 trips of the class `diesel`. A toll of 5 for `diesel` brings 500, and not 50. If the types differ in `pce` by a hundredth, it brings 50.

**The cause, as it was.** `Fleet::class_of` in `import/src/formats/matsim/fleet.rs` merges a mode's types of one size, and names the class after the first that it meets.

**The fix.** A class of several types is named for its mode, and the types are listed as not used. A toll for one of them is then refused as being for no class. Keeping all types apart would pass the 64 classes in a study of emissions.

**The test.** `types_of_vehicle_that_share_a_class_do_not_lend_it_one_of_their_names` in `crates/models/traffic/import/tests/import/matsim_rules.rs`.

**The cost.** Such a class has another name than before.
