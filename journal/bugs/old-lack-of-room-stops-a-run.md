# A run that was getting on was stopped at once by a short outage

**How it showed.** In the simulator, a run needed all three machines. One was away for 5 s, again and again, and the run saved hundreds of checkpoints in between. It was then stopped for room, with a patience of 30 s.

**The cause.** [An earlier fix](run-creeps-on-without-room.md) counted the patience from the first lack of room, until an epoch had lasted 10 s, and none did.

**The fix.** A checkpoint that is saved on more machines than those that lacked room ends the count too.

**The test.** The kept case `room-is-absent-again-and-again`.

**The cost.** None.
