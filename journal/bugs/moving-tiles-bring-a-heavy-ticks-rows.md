# Tiles that move in a heavy tick brought its rows

**How it showed.** Two real workers with 32 MiB ran ticks of half a million rows, while half of the tiles moved every 5 ms. One had 39 MiB of its own, besides the program. In the test below, a worker that was given
the tiles of three others in the midst of a tick reached 62 MiB of 32, and 15 without the move. The rows are right.

**The cause,** found by reading. Before tiles moved, their workers undid only what lay past GVT (`make_room_for_moves` in `protocol/src/worker/budget.rs`). Rows that were committed, or made at GVT itself,
went with their tile to a worker that might be full of its own.

**The fix.** All the tiles that go to one worker may bring rows and history of 7.5% of its budget between them. If a worker's leaving tiles have more than their part, it sends their committed rows to its agent,
ahead of the next cut. If that is not enough, it undoes their work, even at GVT. A tile that is half run for good now stays until it is done, and leaves at a later poll. It used to be finished within the poll,
which put all of a large call's messages into the outboxes at once.

**The tests.** In `testing/simulator/tests/limits`, `tiles_that_move_in_a_heavy_tick_keep_their_receiver_to_the_budget`, whose receiver now reaches 19 MiB,
`tiles_from_many_workers_leave_their_committed_rows_behind` and `a_tile_that_is_sending_a_large_calls_messages_moves_when_they_have_gone`.
In the simulator, `calls_that_send_in_several_runs_keep_the_promises_through_faults_and_moves`.

**The cost.** The undone work, where tiles are that heavy. Tiles move only while GVT advances, so no tick is undone for ever. Undoing stops after 100 ms, as any retreat does, and slow events may then leave some to travel.

**Tried against it,** by its author. 99 drawn runs of heavy calls and ticks on real workers, with tiles moving, kills and pauses, all had the sequential results, though [bursts](bursts-overfill-a-small-worker.md) still overfill small workers.
2,000 fresh seeds kept the promises.

**Tried against it,** by a second reader. In many of the [same drawn runs](one-call-fills-dozens-of-workers.md) tiles moved, in some all of them at every chance. None hung or had a wrong row.
Reading found no way for a tile that leaves late to be cut twice or missed, or for rows that are sent ahead to come between those of a half-run LP.
