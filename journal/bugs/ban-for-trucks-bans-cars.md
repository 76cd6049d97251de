# A banned movement for trucks banned cars too

**Found by.** Independent testing, as a lead.

**How it showed.** A row of `movement.csv` with a prohibitive penalty and `allowed_uses` of `truck` shut the turn to all.

**Cause.** A turn was open only to those whom some row admitted, and a ban admits nobody.

**Fix.** Such a row bans the uses that it names, and the import lists that among its guesses.

**Test.** `a_ban_for_trucks_is_not_for_cars`, in `crates/models/traffic/import/tests/import/gmns_signals.rs`.

**Cost.** None.
