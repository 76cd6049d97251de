# A run that waited for its pieces kept others queued

**How it showed.** In seed 84000473 a run with every machine lost some pieces, and waited out a patience of two minutes. The next run stayed queued, on idle machines.

**The cause.** An allotment was kept until its run ended or stopped.

**The fix.** A run that has lacked something for ten seconds goes back to the queue, if another waits there that may not lack the same. Nobody waits behind it. It goes on looking
for what it lacks, with the same patience, and is first in the queue once it has found it.

**The test.** The kept case `waiting-run-holds-the-queue`.

**The cost.** If its pieces come back after those ten seconds, the run may have to wait for the one that took its place.

**Tried against it.** 481 variants of this and three other kept cases of waiting runs added up to four more runs, cancels, resumptions, deletions, lost pieces, new machines, and losses of the coordinator or the record. None broke a promise.
Reading found [runs that it did not make way for](waiting-run-holds-back-the-crowded-out.md).
