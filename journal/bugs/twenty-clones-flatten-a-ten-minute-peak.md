# Twenty clones flattened a peak of ten minutes

**Who found it.** Independent testing of a planner's work.

**How it showed.** With a table of five-minute periods, a widening saved 0.1 hours on clones, and 61.8 on all the trips.

**The cause.** A stated period of five minutes was [spread like a fixed departure](sampled-plans-lose-a-ten-minute-rush.md).

**The fix.** It is kept, however many the clones.

**The test.** `clones_keep_a_rush_of_ten_minutes_wherever_it_lies`.

**The cost.** None.
