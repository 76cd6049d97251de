# State saving

## The problem

A modeller writes no reverse code. Yet an intersection has a record for every link and queues of hundreds of vehicles,
and an event touches two or three of those records.

## Options

Only the last was built. The others were rejected on arithmetic, which is given so that it can be checked.

| option | cost for each event in the traffic model |
|---|---|
| Copy the whole LP | About 200 bytes, and the whole of any queue: kilobytes in a jam, which is where rollbacks are |
| Snapshot now and then, and replay | Cheap forwards, but a straggler replays several events. So does every LP at every cut |
| Reverse handlers | Nothing, but ruled out: they are where models go wrong |
| A small copied `State`, cells copied on write, queues that log pushes and pops | 16 bytes, and 24 for each cell written |

Cells also let an LP's size follow its number of links, so imported networks need no largest degree built into a type.

## What is not saved

The events that a handler sent, and the rows that it emitted, are not recorded. A rollback restores the LP and runs the
handler once more to find them. Recording them would add some 65 bytes to every entry, to spare a second run on the 5%
that are undone. This leans on handlers being deterministic, which the audit checks: a handler that answers differently
the second time leaves an event and an anti-message that do not match.

An entry does keep the sum of its sent events' fingerprints, so that a cut can take back the sums of speculative work
without running anything.

## Errors

A handler can meet a state that no sequential run reaches, such as a credit that comes twice. Panics are caught and
kept with the tile as faults, are removed by rollback like rows, and stop the run only when a cut finds one before it.
The earliest is reported, so the message is the sequential engine's.
