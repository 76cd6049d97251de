# `links.csv` denied a signal plan

**Found by.** Independent testing of the traffic model and its measures.

**How it showed.** `signal` was false where vehicles waited at a light.

**Cause.** The column asked only for a link's own simple light.

**Fix.** It asks the rules too.

**Test.** `a_link_that_ends_at_a_plan_is_listed_as_ending_at_a_signal`, in `crates/models/traffic/import/tests/import/gmns_signals.rs`.

**Cost.** None.
