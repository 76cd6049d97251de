# `measure` left out a generated city's waits at origins

**Found by.** Independent testing of traffic and its measures.

**How it showed.** A link with 2,265 hours of delay got 20.

**Cause.** It read them only if the run had their table.

**Fix.** It shares the report's replay, for [the ledger](../ledger.md). If that fails, the delays are empty.

**Test.** `a_generated_citys_links_have_all_of_its_trips_delay` in `crates/cli/tests/end_to_end/measuring.rs`.

**Cost.** `measure` drives the run again.
