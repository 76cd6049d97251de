# When etcd has lost its contents

## The problem

A supervised etcd never starts from a disk, so a power cut on every machine empties it. The cluster must then find out
from its own disks how far each run had got. At 49da2ab it guessed. It took the newest manifest in reach for the published
one, unless a rule of six conditions said that absent machines could have gone on without the rest.

The guess failed in both directions, with real agents and a real etcd. Take three machines. A goes down, B and C carry on,
the power is cut, and A and B come back while C is slow to boot.

| B's disk | what happened at 49da2ab |
|---|---|
| Old | The published GVT fell, and published parts changed |
| Empty, and the user ran `resume` | The new epoch had a higher number than C's, so C's later checkpoint counted as superseded and was deleted. `salvage` found 5.2M rows on C before, and 1.4M after |
| Old, and `resume` had another checkpoint interval | The parts were cut differently, and the client's folder held 2,986,464 trips of 2,000,000 |

On 100 machines, of which three had been destroyed long before, the same rule made the other 97 wait for an operator
although they held everything. The simulator had met the first case in 69 of 100,000 seeds, and had been taught to excuse it.

Two mistakes lay under all of this. The first was to ask how far the run had got, which no number of disks can answer,
because an old disk looks just like a current one. The second was to let the number of an epoch decide which of two
checkpoints is the better. It only says who may act.

## The options

1. **A better rule.** Every rule must choose between waiting for a machine that never returns and trusting a disk that is
   old. The two failures above are those two choices, so we did not try a third rule.
2. **Let etcd's members start from their disks.** That moves the question into etcd, where an old disk can vote away a
   write ([coordination](coordination.md)).
3. **Do not answer the question.** A run is a pure function of its scenario, so every checkpoint is true, and two histories
   never conflict. The cluster can go on from any complete checkpoint at once. The only thing that it cannot do is name a
   GVT, since a client may have been told a later one. At the end of the run that doubt is gone, because no GVT can exceed
   the end.

We built the third. It costs a user the published GVT for the rest of one run after a power cut, and nothing else.

## What follows from it

- **The base of an epoch is the furthest complete checkpoint** (`recovery/base.rs`), whichever epoch or record saved it.
- **Tidying goes by progress.** A checkpoint deletes only those that are no further on, and only if it is itself complete.
  Parts are never deleted, since they are [the same in every history](part-boundaries.md).
- **Recomputing became simpler.** It used to repeat every earlier cut at the same virtual time, so that the parts would come
  out the same. It is now an ordinary run from the start, whose checkpoints are not published until they pass the published one.
  It still makes one cut at exactly that time, where the digests must agree.
- **An epoch is named by its number and its record's lineage**, a random number drawn with each new record. Numbers alone
  can repeat after a loss, and a paused agent's messages would then have been taken for current ones.
- **Starting and stopping are not functions of the scenario**, so they need an order. Each manifest carries the epoch of the
  last such decision. A decision made under the present record outranks any found on a disk, and otherwise the later epoch wins.
- **No run leaves the record.** Keeping only 32 had seemed harmless, but a new record entered them newest first, and so
  pushed out the newest. An entry takes about 60 bytes. Heartbeats carry only what has changed on a disk since the coordinator
  last acknowledged it.
- **A machine counts as heard only if it is still alive when the census is taken.** In one seed of 100,000 a machine spoke, came
  back with another disk, and could not find the coordinator because etcd was down. The list then neither had its run nor named it.
- **A repeated submission can have had an earlier life.** A client whose answer was lost sends the same id again, perhaps
  to a new record whose machines know nothing of it. It would begin at GVT 0, after another client had been told more. So the
  client quotes the lineage under which it first tried, and a run submitted under another one also catches up in silence.
  We first meant to treat every submission so while a host was unheard. One dead host would then have cost every later run its GVT.
  That is still the price for a client that quotes no lineage, since nothing else shows that its submission is the first.

## Repairs no longer stop the live run

An agent used to be in one epoch at a time, so the repair of an old run had to stop the workers of the live one, which put
it off for up to a minute. With hundreds of runs in the record that would not do. An agent is now in one epoch for each run,
and a repair is a job of its own with no workers. A cancel uses the same job to get onto the disks before it is acknowledged.

## A cluster at rest writes nothing

The coordinator used to show that it was alive by writing the record four times a second. That needed compaction, which
Tidewarp may not do to an operator's etcd, and it would have written every entry each time. Now it reads the record four times a
second, and an agent that cannot hear it writes a challenge for it to clear. A takeover waits just as long as before.

## What is still outside

An operator's etcd that is restored from a backup looks like a current one until some agent reports an epoch that the record
does not remember. The record is then treated as new. Until that moment an agent whose own disk is also old can give an old
answer. To restore an etcd that Tidewarp shares, delete Tidewarp's key before the agents reach it.
