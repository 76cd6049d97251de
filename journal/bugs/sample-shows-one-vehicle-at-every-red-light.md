# In a sample, the longest queue at a red light was one vehicle

**Found by.** Independent testing of traffic and its measures.

**How it showed.** By `events`, ten stood there.

**Cause.** Booked vehicles were counted from the clock, which a sample sets back by the capacity that it has saved.

**Fix.** A sample counts them one by one.

**Test.** `every_figure_of_a_link_equals_a_recount` in `crates/cli/tests/end_to_end/recount.rs`.

**Cost.** It changes rows, and so belongs to edition 5. A sample with `link_stats` has one more event for each booked wait, and one more cell for each approach.
