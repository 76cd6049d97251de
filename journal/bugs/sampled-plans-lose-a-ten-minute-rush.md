# Sampled plans lost a rush of ten minutes

**Who found it.** Independent testing of a planner's work.

**How it showed.** On 5% of plans that leave from 07:10 to 07:20, a widening saved 0.0 hours. By hand it saves 50, and `9ef12375` gave 49.6.

**The cause.** An earlier fix spread over 15 clones of a trip across the clock's quarter of an hour, lest they queue on a side street. But 16 in five
minutes are under 200 an hour, and busy origins were spread too.

**The fix.** A fixed departure stands for [its steady spell](../imports-without-guesses.md#clones), which ends where the sample shows a rush.

**The test.** `clones_keep_a_rush_of_ten_minutes_wherever_it_lies`, which failed before.

**The cost.** A rush that shares only a road, with scattered origins and destinations amid much other traffic, is still spread over its half hour.
