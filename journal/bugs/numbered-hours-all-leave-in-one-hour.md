# Hours under an unknown heading are added up, and all leave from 07:00 to 08:00

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** A table has the hours 7, 8, 16 and 17 under `Hour Beginning`. All 800 trips left in the hour from 07:00, where 200 belong.

**The cause, as it was.** `OtherColumns::doubt` in `demand_tables/other_columns.rs` sees times only in cells with a colon or a span, and never looks at the heading. The reader of counts has `names_time` and `may_be_hours`.

**The fix.** An unread column of small whole numbers is asked about if its heading has a word for hours.

**The test.** The drawn tables of `crates/models/traffic/import/tests/import/drawn_shapes.rs`.

**The cost.** Such a table needs its draft checked and saved, once.
