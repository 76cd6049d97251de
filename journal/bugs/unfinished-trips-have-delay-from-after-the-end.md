# Unfinished trips had delay from after the end

**Found by.** Independent testing of traffic and its measures.

**How it showed.** 940 trips had more delay than time.

**Cause.** A vehicle gets a slow link's whole delay, and any penalty, as it enters.

**Fix.** Closing a run takes off the part that is still to come.

**Test.** `every_figure_of_a_link_equals_a_recount` in `crates/cli/tests/end_to_end/recount.rs`.

**Cost.** It changes rows, and so belongs to edition 5.
