# A toll road's bypass of timed works charged twice

**Who found it.** Independent testing of the fixes.

**How it showed.** With a piece closed from 06:00 to 10:00 and a link added past it, everyone left the toll road, and took 1,169 s for 320.

**The cause.** Only a closure for the whole day made an added link part of the road.

**The fix.** Any closure by the project does.

**The test.** A case in `crates/cli/tests/end_to_end/toll_roads.rs`.

**The cost.** None.
