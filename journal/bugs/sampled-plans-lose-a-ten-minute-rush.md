# Sampled plans lost a rush of ten minutes

**Who found it.** Independent testing of a planner's work.

**How it showed.** On 5% of plans that leave from 07:10 to 07:20, a widening saved 0.0 hours. By hand it saves 50, and `9ef12375` gave 49.6.

**The cause.** An earlier fix spread over 15 clones of a trip across the clock's quarter of an hour, lest they queue on a side street. But 16 in five
minutes are under 200 an hour, and busy origins were spread too.

**The fix.** The quarter is used only where it is needed: for over 50 clones, which is 600 an hour, at an origin with under three sampled trips in
that quarter. A window of ten minutes within the quarter was rejected, since it would give a steady flow a false peak in the middle.

**The test.** `clones_keep_a_rush_of_ten_minutes_wherever_it_lies`, which failed before.

**The cost.** Less of a sample's chance is smoothed away. A sample of under 2% of plans from scattered origins still shows a rush only to the quarter
of an hour.
