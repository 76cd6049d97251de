# Numbered scenarios or modes, and a list's weekdays, are still added up

**Who found it.** Independent testing of the fixes of tables.

**How it showed.** A list with `travday` = Mon..Fri, `daynum`, `daytype` or dates such as 20310505 loads 5 days as one; `origin,destination,scen_id,volume` and `mode_code` load all 3.

**The cause, as it was.** `tells_apart` passes over numbers whose heading ends in a word of `[measures]`, which has `id` and `code`. `gives_cases` does not know weekdays by their values.

**The fix.** A few codes that tell twins apart are asked about, and weekdays and packed dates are known by their values.

**The test.** `each_doubt_is_named_and_its_draft_gives_the_likely_trips` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** None beyond [that of the doubts](../doubts-of-lists.md).
