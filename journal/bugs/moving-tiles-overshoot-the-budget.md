# Moving tiles overshot the budget

With tiles moved while the workers were full of speculation, one reached 1.41 times its budget.

A tile travels with its history and rows, which are copied on the way, and lands on a worker whose own room may be full. The coordinator lets history drain first only when many tiles move, and one tile may have all of it.

A worker that is about to give or take a tile now retreats to GVT first, if its speculation takes over 15% of its budget. It gives back the freed pages before the frames are copied.

`a_tile_moves_without_the_speculation_that_would_not_fit` in `testing/simulator/tests/limits` reached 1.37 of the budget, and now 0.74. The first case reached 1.10.

It costs the undone work, where memory is that full.

**Tried against it.** In the rig of those tests, tiles were moved while heavy in rows, heavy in sent events, and as 16 among four workers. The peaks were 0.80, 0.90 and 0.78 of the budget.
