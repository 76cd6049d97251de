# `max_queue` was 8 while 362 stood on the link

**Found by.** Independent testing of traffic and its measures.

**How it showed.** One lane group let nobody out for a bin.

**Cause.** Each group kept its own maximum. Those of idle groups were left out, and the others added, although they came at different times.

**Fix.** The link's groups and lay-bys are counted together, after each arrival and as each bin begins.

**Test.** `every_figure_of_a_link_equals_a_recount` in `crates/cli/tests/end_to_end/recount.rs`.

**Cost.** It changes rows, and so belongs to edition 5.
