# A toll for one class of cars replaces that of all cars

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** `toll` is 2, `toll_car_electric` is 0, and `use_definition.csv` defines `car` and `car_electric`. Other cars paid nothing, for 200 cents.

**The cause, as it was.** `Modes::fit` in `formats/modes.rs` gives `car_electric` the meaning of all cars, and that fit beats the plain `toll`. `LinkRules::fit` has no guard for narrowing words. Trucks are right.

**The fix.** Tolls have the same guard as allowed uses: a name for some of a kind fits only the class of that name.

**The test.** `a_use_or_a_toll_for_some_of_a_kind_is_not_for_the_rest` in `crates/models/traffic/import/tests/import/gmns_rules.rs`.

**The cost.** None.
