# A crowded tile was copied many times

A flood of large events into one slow LP took its worker to 1.58 times its budget. A tile that held half of a model's state and rows took it to 1.47 at each cut.

No footprint counted the copies that are made of one tile's events. A visit held them in the inbox, in their slots, and in a heap that put them in order. A cut held the tile five times over while it
compressed it. The lists that a burst had stretched stayed so until memory was short, and freed pages went back to the system only at a poll.

The inbox is now emptied in pieces, a visit takes only the earliest eighth of a flood, and a large tile is compressed in pieces, to the same bytes. Shared lists shrink after each visit. What is still copied is
kept free: the room is less by the events of the fullest tile. The process is also weighed whenever it has allocated a twentieth of its budget, and before a cut or a move.

`a_crowded_tile_is_run_and_saved_without_many_copies` in `testing/simulator/tests/limits` reached 1.87 of the budget, and now 1.14. A shorter run of the first case reached 1.02 to 1.14, and the second 1.05.

It costs a few comparisons for each visit, and a model with one very full tile speculates less.

**Tried against it.** In the rig of those tests, a crowded tile was moved, sent half of its events to a slower worker, and wrote cells and rows. The peaks were 0.84, 0.92 and 0.87 of the budget.
