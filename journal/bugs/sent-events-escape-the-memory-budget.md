# Sent events escaped the memory budget

One LP that sent a message to 100,000 others at every tick took a worker with a budget of 128 MiB to 650. The sequential run needs 27.

Pending events counted as committed state, however speculative their sender was. Nothing was measured within a visit, and anti-messages waited beside their events until both were due.

Only the sender can take an event back, so the sender is now charged. The history counts how many events each visit has added, and that is part of the room in use. A worker also counts the uncommitted events that it has
sent to each other one (`kernel/src/outstanding.rs`). A fifth of a budget is for what comes in, shared equally among the other workers, and one that passes its share waits or retreats. A visit breaks off
when it has taken an eighth of the room, and pairs of event and anti-message are dropped when memory is short.

`events_that_speculation_sends_count_against_their_sender` and `many_senders_do_not_flood_a_slow_worker` in `testing/simulator/tests/limits` fail on the old code, with heaps of 709 and 268 MiB under a budget of 32.
The first case now peaks at 71 MiB.

It costs a few additions for each event.

**Tried against it.** Broadcasts to 100,000 and a million LPs on one to four workers, events of 1 KiB, equal events sent three times, long-lived ones, and floods into one LP from 4 to 130 workers, on an
overloaded machine. Every run that ended had the sequential digests. Two kinds broke the bound, and are mended: [a flood into one tile](crowded-tile-is-copied-many-times.md), and
[hundreds of senders](hundreds-of-senders-flood-a-worker.md). What one event makes [is still not bounded](one-call-escapes-the-budget.md).
