# Rows that an unread column tells apart are added up

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** Each pair has an estimate and its margin of error, under `statistic`. It gave 357 trips for 300.

**The cause, as it was.** `OtherColumns::doubt` asks only about the headings and labels that its lists have.

**The fix.** Each row's unread labels are kept as a short hash. A column is asked about if it tells apart two rows of one pair that no column of known parts, such as purposes, does.

**The test.** `each_doubt_is_named_and_its_draft_gives_the_likely_trips` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`, and the drawn tables of `drawn_shapes.rs` beside it.

**The cost.** Two bytes for each row and unread column of few labels. Purposes in another language need a statement.
