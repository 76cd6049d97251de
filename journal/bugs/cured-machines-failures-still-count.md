# The failures of machines that had been cured had a fit one shunned

**How it showed.** In 3 of 413 variants of [a kept case](cured-machine-stays-shunned.md), a run went on with fewer machines than it had been given. Nothing was lost.

**The cause.** After six failures in a row, one more is enough to shun a machine. The count stayed when the machines that had caused them were forgiven.

**The fix.** It starts again then.

**The test.** The kept case `cured-machines-failures-still-count`.

**The cost.** None.

**What the variants still show.** The check that a run keeps its allotment fails in three. In one, a machine is shunned for its third damaged file, which is by design. In two, several runs
have their workers killed for memory, and one starts again on fewer machines. The likely cause is that it was sent back to the queue between two writes of the record. That was not confirmed, and no fresh seed has shown it.

**Tried against it.** Of 319 variants of its kept case, ten failed the check that a run keeps its allotment. In the two that were read, a relay was filtered, and a fit machine that had dialled it was left out too.
In one more, a run stopped for repeated failures though four machines had been well for 8 s: its last epoch took that long to fail on the coordinator's filtered relay. All but one of the eleven fail at `442a910` too. Nothing was lost, and both are open: [the one](fit-machine-is-left-out-too.md), and [the other](new-fault-follows-a-cure.md).
