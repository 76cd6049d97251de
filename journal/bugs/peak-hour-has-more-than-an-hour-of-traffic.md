# The peak hour had more than an hour of traffic

**Found by.** Independent testing of traffic and its measures.

**How it showed.** A steady 1,000 an hour had a peak of 1,542. With a bin of a day, 1,300 had one of 54.

**Cause.** A short last bin was added to a whole hour, and a long bin's mean was called a peak.

**Fix.** The last bin counts as if it ran to its full length. A bin that covers over 90 minutes of the run gives no peak.

**Test.** `every_figure_of_a_link_equals_a_recount` in `crates/cli/tests/end_to_end/recount.rs`.

**Cost.** None.
