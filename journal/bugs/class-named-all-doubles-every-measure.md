# A class named `all` doubled every measure

**Found by.** Independent testing of traffic and its measures.

**How it showed.** 1,000 trips were given as 2,000.

**Cause.** The sum of all classes was kept under that name.

**Fix.** Its key is no name.

**Test.** `zones_that_share_a_node_and_a_class_named_all_keep_their_own_trips` in `crates/cli/tests/end_to_end/measuring.rs`.

**Cost.** None.
