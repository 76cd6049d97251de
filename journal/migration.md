# Migration

## The problem

Tiles must move while events for them are in flight, with no pause, and with nothing lost or doubled.

## The protocol

Moves ride on the GVT poll, so every worker sees the same changes in the same order, and the round number is the version
of the ownership table. On a poll a worker updates its table and sends off each tile that now belongs elsewhere, whole:
state, pending events, orphaned anti-messages, history, rows, faults, sums and meter. The roads are built again on arrival.

An event goes into its tile if the tile is here, is held if the tile is on its way here, and otherwise goes to the owner
by this worker's table. Nothing is acknowledged. An anti-message is its event's content, so the two cancel in whichever
order and by whichever route they come. A tile that arrives after it has been given away again is passed on, unless its
sender was a round ahead.

| option | why not |
|---|---|
| Roll the tile back to GVT and send only committed state | Smaller, but every move would start a chain of corrections, and those are the critical path ([pacing.md](pacing.md)) |
| Hand over in two phases, with the neighbours' consent | More round trips, and more states to recover from |
| Let a tile that is in transit make its cut on arrival | A checkpoint would then have late pieces |

Those three were not built. Instead of the last, **a cut waits until every tile is home**, which the reports show by
count, and new moves wait while a cut is due. That costs a round or two every few seconds.

## The wrong guess

We let one poll carry both a cut and moves, reasoning that each worker cuts before it ships. But a tile can overtake the
poll: its new owner receives it, then gets the poll, and cuts it a second time. It happened in about one run in ten with
checkpoints 50 ms apart. The audit refused every such checkpoint, so no result was ever wrong. Fixed in 6f219b7.

## The audit

Each tile sums fingerprints of the events that it executed and of those that they sent, and rollback subtracts them. At a
cut, over all tiles, sent must equal committed plus pending, and every tile must be listed once. The sum of the committed
is also the run's event digest, so the audit costs one more hash for each event. `testing/simulator` drops and doubles forwarded
events and drops an anti-message, and sees each caught.
