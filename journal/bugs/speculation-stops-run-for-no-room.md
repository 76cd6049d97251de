# Speculation stopped a run for "no room"

PHOLD with 160,000 events finished on one worker of 48 MiB, and stopped for "no room" on three.

The size that a tile reported was all that its lists had allocated: undone events, their anti-messages, and the spare room that they left behind. After a few deep rollbacks that was several times the state.

A tile now reports its LPs and the number of its events. If a worker's tiles come to over 55% of its budget in that way, which is when the balancer starts to care, each is measured as a cut at GVT would have it
(`kernel/src/tile/size.rs`).

`deep_rollbacks_add_nothing_to_the_state` in `testing/simulator/tests/limits` fails on the old code, which reported 37 MiB for a state of under 8.

It costs a worker that is over 55% full one pass over its events and history at each measurement.

**Tried against it.** A model with long queues, 200 pushes and pops and 20 long-lived messages for each event, under 80 MiB: on one worker, on three with a step of 1,000 delays, and on three with no pacing.
None stopped, and all had the sequential digests. Nor did any of the runs that were tried against [the flood of events](sent-events-escape-the-memory-budget.md) stop for room.
