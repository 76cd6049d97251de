# One day's list is refused as several days, and its draft drops trips

**Who found it.** Independent testing of the fixes of tables.

**How it showed.** One day's 300 trips with `day_part` or `time_of_day_label` are refused and the draft loads 150; with `end_date` it drops those that end after midnight; also `season_ticket`, `day_id`, `commute_days_per_week`. The new doubts of lists had caused this, and no release had it.

**The cause, as it was.** `gives_cases` takes any heading with a word of `[days]`, or any column of dates, for days.

**The fix.** Days are known by their values, or by a whole heading. Dates of ends and arrivals are passed over.

**The test.** `ordinary_tables_that_look_like_those_are_read` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** None beyond [that of the doubts](../doubts-of-lists.md).
