# One broadcast after another escapes the budget

This bug is open.

**How it showed.** One LP sent a million messages in each of four ticks, all due in the next, on four real workers of a release build with 40 MiB. The fullest had 46 MiB of its own, and 62 with the
program's shared pages. With one such call it had 20, with 300,000 messages in each 26, and with a budget of 128 MiB, 120. The runs finished.

**The cause,** as far as reading shows. A worker still holds its share of one broadcast when its share of the next comes, and the sender holds [the whole of that, packed](heavy-tick-stops-a-run.md), as well.
All of it is certain, so no retreat frees it. The state that the balancer is told of stays under the four fifths at which a run stops.

**What a fix needs.** None has been tried. A call that is run for good could wait until the lighter events of its tick have been run everywhere.

**The test.** `one_broadcast_after_another_keeps_its_workers_to_the_budget` in `testing/simulator/tests/limits`, which is expected to fail. Its worker with 40 MiB reaches 49, and 8 more for the program.
