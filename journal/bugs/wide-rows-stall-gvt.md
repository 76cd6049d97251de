# Wide rows stalled GVT

A model that writes a row of 12 columns for each event had done a third of its run after 100 s on two workers, where the sequential run takes 3 s.

Speculative rows filled the worker's room. It could then run only the events at GVT, but it never retreated, since only history brought a retreat, and a cut takes only committed rows.
So GVT moved by one timestamp in each round. Taking back rows was also quadratic, as each one was found and removed alone.

A worker now retreats whenever what lies past GVT is most of what fills its room, whatever kind it is (`protocol/src/worker/budget.rs`). If committed rows fill it, the worker asks for a cut, and waits for that
even with events at GVT. A row counts twice, since a cut copies it. A rollback's rows are removed in one pass.

`speculative_rows_do_not_stall_gvt` in `testing/simulator/tests/limits` fails on the old code, where the heap reached 97 MiB under a budget of 32. The first case then took 10 s on an overloaded machine.

It costs more checkpoints where rows are heavy: one is asked for when they fill a quarter of the room, and not a third.

**Tried against it.** Rows of 16 columns on three workers of 32 MiB, 500 rows for each event with a step of 1,000 delays, 20,000 LPs with every event tied, and rows with churn and three killed workers.
All had the sequential digests, GVT kept moving, and no peak was over 1.16 of the budget. One tile with half a model's state and rows reached 1.47, which [is mended](crowded-tile-is-copied-many-times.md).
Rows that `close` emits [are not bounded](one-call-escapes-the-budget.md).
