# A sum with an unknown name is added to its parts

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** Cars and trucks are fixed shares of a class whose name the dictionary lacks. It gave 1,200 trips for 600.

**The cause, as it was.** `Sums::judge` in `reading/sums.rs` loads such a name if its parts' shares do not vary.

**The fix.** A name of unknown words that equals a sum of others is asked about, even if their shares are fixed.

**The test.** `each_doubt_is_named_and_its_draft_gives_the_likely_trips` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** Three classes with unknown names that were split 50, 30 and 20% need a statement.
