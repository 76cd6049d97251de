# Trips that still waited at their origins at the end were charged to no link

**Found by.** Independent testing of traffic and its measures.

**How it showed.** Of 550 hours, the report and `measure` had 203.

**Cause.** Closing a run wrote a row only for the first in each line.

**Fix.** It writes one for each. Route choice reads the same waits from them. `measure` also counts those who are still on a link.

**Test.** `the_report_counts_those_who_still_wait_at_their_origins` in `crates/cli/tests/end_to_end/measuring.rs`. The recount has early ends too.

**Cost.** It changes rows, and so belongs to edition 5.
