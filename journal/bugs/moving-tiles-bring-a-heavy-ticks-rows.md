# Tiles that move in a heavy tick bring its rows

This bug is open.

**How it showed.** Two real workers with 32 MiB ran ticks of half a million rows, while half of the tiles moved every 5 ms. One had 39 MiB of its own, besides the program. In the test below, a worker that is given
the tiles of three others in the midst of a tick reaches 62 MiB of 32, and 15 without the move. The rows are right.

**The cause,** found by reading. Before tiles move, their workers undo only what lies past GVT (`make_room_for_moves` in `protocol/src/worker/budget.rs`). Rows that are committed, or made at GVT itself,
go with their tile to a worker that may be full of its own.

**What a fix needs.** None has been tried. Moves could wait for a cut while a worker has many rows, and work at GVT could be undone too, if it was not [run for good](heavy-tick-stops-a-run.md).

**The test.** `tiles_that_move_in_a_heavy_tick_keep_their_receiver_to_the_budget` in `testing/simulator/tests/limits`, which is expected to fail.
