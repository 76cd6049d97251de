# A class's own toll is not read if its name has two words

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** The demand has `light_truck` and `heavy_truck`, and `link.csv` has `toll_heavy_truck`. Heavy trucks paid 100 cents for 300.

**The cause, as it was.** The reader of toll columns in `gmns/link_rules.rs`, line 41, takes an undefined name only if it has no underscore, and does not look at the demand's classes. `allowed_uses` does.

**The fix.** Such a column is read, and fits only the class of that very name. If there is none, it is listed as not used.

**The test.** `a_use_or_a_toll_for_some_of_a_kind_is_not_for_the_rest` in `crates/models/traffic/import/tests/import/gmns_rules.rs`.

**The cost.** Such a column must now hold prices.
