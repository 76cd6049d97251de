# A run that was getting on was stopped at once by a short outage

**How it showed.** In the simulator, a run needed all three machines. One was away for 5 s, again and again, and the run saved hundreds of checkpoints in between. It was then stopped for room, with a patience of 30 s.

**The cause.** [An earlier fix](run-creeps-on-without-room.md) counted the patience from the first lack of room, until an epoch had lasted 10 s, and none did.

**The fix.** A checkpoint that is saved on more machines than those that lacked room ends the count too.

**The test.** The kept case `room-is-absent-again-and-again`.

**The cost.** None.

**Tried against it.** 106 variants of its kept case and of two others about room had up to three more faults. Six failed the check of a stop, each for a machine's memory, which the checker does not model. Five were read.
In three a machine stayed away until the patience ran out, and in two the run was resumed with more workers than fit. One of those three was stopped 19 s after the machine left, with a patience of 30 s, since it had saved nothing since an earlier absence.
