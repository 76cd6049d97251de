# A new record took back rows that it had saved itself

**How it showed.** In seed 22460 a run that was catching up saved a checkpoint, whose holders then went away. It went on from an earlier one, and
offered fewer rows. It stopped, a holder came back, and the stopped run gained rows.

**The cause.** The entry kept its checkpoint only if the new epoch had that manifest in reach.

**The fix.** It also keeps one that the present record has saved, until the run has passed it.

**The tests.** The kept case `own-checkpoint-is-out-of-reach-while-catching-up`. The checker demands it of every seed.

**The cost.** Until then, a reader gets 503 for what only the absent machines have.

**Tried against it.** It was read, and had the same plans as [the fix before it](new-record-withdraws-rows.md). Nothing was found.
