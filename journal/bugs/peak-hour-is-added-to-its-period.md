# A peak hour is added to the period that holds it

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** A table has rows for 07:00-08:00 and 08:00-09:00, and for the peak hour 07:30-08:30. It gave 910 trips for 560.

**The cause, as it was.** `holds` in `reading/scope.rs` sees only a span that lies wholly within one other. `Headings::of_words` drops the word `peak`, and `claim_by_scope` calls two spellings of one period settled.

**The fix.** Two periods that overlap, or one under two names, are asked about if a pair has trips in both. The draft leaves out the one that overlaps most others.

**The test.** `each_doubt_is_named_and_its_draft_gives_the_likely_trips` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** Such a table needs its draft checked and saved, once.
