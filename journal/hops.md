# What a hop costs, and what of that is ours

## The question for 100 machines

A night is about 700 hops that must follow each other, and a night with a twentieth of the events took half the time. One machine has no hops, and what holds a hundred back
is the slowest of them at each moment, so fewer cannot answer this:

1. How long do 700 bare exchanges take on those machines?
2. Which of the batch's wait, the relay's turn for a core, the waking of a worker, the lead and the window move the night?
3. Do tiles that are shifted off the arterials, in cells of 2 by 2, gain with 600 workers what they gained with 200?
