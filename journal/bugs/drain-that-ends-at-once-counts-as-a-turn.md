# A drain that ended a term at once counted as a turn

**How it showed.** A coordinator that had once stepped down to drain was cut off, did not give way, and stopped a finished run for pieces that a sound machine had.
Five of 80 attempts at the case `a-drain-is-no-turn` failed so, but none of the eight that are run, until [other timing](../cluster-id.md) brought one among them.

**The cause.** The election learnt of a drain at the next tick. An idle coordinator resigns before that, and so took it for an abdication.

**The fix.** It is told before each of its steps.

**The test.** That case.
