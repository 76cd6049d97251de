# A run that fitted its budgets stopped for lack of room

**Who found it.** A developer's trials of the counted memory.

**How it showed.** PHOLD with 400,000 LPs of two events each, `--workers 2 --memory 62MiB --churn 0.5`, stopped with one worker at 80.3% of its budget
and the other at 75.1%. `9ef12375`, which counted a little less, finished.

**The cause.** A nearly full worker gave a tile only to one that would stay 5% of a budget emptier, so that tiles are not passed back. It kept to that
even when the alternative was to stop. Churn only made the workers uneven, which any growing model can do.

**The fix.** A worker that is over 80% gives tiles to any that stays within 80%. That one has no reason to pass them back.

**The test.** `a_run_stops_only_if_no_worker_has_room_for_a_tile` sets 840 layouts against arithmetic, and failed before. The real run finished three
times of three.

**The cost.** None.
