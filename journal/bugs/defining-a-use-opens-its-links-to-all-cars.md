# Defining a use for some cars opens its links to all cars

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** `use_definition.csv` defines `car` and `car_permit`, and a link allows only the second. Cars with no permit took the closed road, in 5 minutes for 19.5.

**The cause, as it was.** `Uses::admits` in `gmns/uses.rs` falls back on `Modes::fit`, which sees only the word `car` or `sov`. Its guard `is_of_some_vehicles` is false for any defined name. Trucks are right.

**The fix.** A definition explains a name that has no meaning, but no longer widens one that narrows its kind.

**The test.** `a_use_or_a_toll_for_some_of_a_kind_is_not_for_the_rest` in `crates/models/traffic/import/tests/import/gmns_rules.rs`.

**The cost.** A defined use such as `auto_vip` admits only the class of that name.
