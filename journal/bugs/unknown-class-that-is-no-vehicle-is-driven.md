# An unknown class that is no vehicle is loaded as cars

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** A column `class` has cyclists under a name that the dictionary lacks. It gave 450 trips for 330.

**The cause, as it was.** `labels::settle` drives any unknown label of a column of classes, unless one of its words is known to be no traffic.

**The fix.** A class of which no word is known is asked about, if it stands among known vehicles.

**The test.** `each_doubt_is_named_and_its_draft_gives_the_likely_trips` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** Such a table needs its draft checked and saved, once.
