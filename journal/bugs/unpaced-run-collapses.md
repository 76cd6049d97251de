# A run with no pacing could collapse for good

With `--pacing off` a worker's horizon never came down, so after each rollback it redid everything up to there, and sent nothing meanwhile. [The earlier entry](../unpaced-collapse.md) has the runs that showed it.

The horizon now falls back to the step of the earliest event (`protocol/src/worker/pacer.rs`).

`with_no_pacing_a_rollback_brings_the_horizon_down` in `testing/simulator/tests/limits` fails without that: 68% of the work is undone, and not 28%.
The simulator's seeds now draw that setting however long their runs are, and 3,000 fresh ones passed.

The `rollback` benchmark with no pacing was run twice more, on 10 workers of an overloaded machine. `committed` was 3.6 and 1.8 times as fast as `cpu-time`, which undid 57% and 40% of its work.
That is too rough to replace the README's 2.3x, which was measured before this change.

**Tried against it.** Two models with no pacing on an overloaded machine: 30% of events remote on four workers, and long queues with 20 messages for each event on three. They undid 32% and 10% of their work, and had the sequential digests.
