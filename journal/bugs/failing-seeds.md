# Living coordinators were counted as lost

**How it showed.** In seed 70018352 a run stopped because five coordinators had been lost, though some were alive. The other failing seeds
were [a cancel that was undone](resumption-undoes-a-later-cancel.md) and [a run that waited](healthy-run-waits-for-another-runs-pieces.md).

**The cause.** A coordinator of another build sends no heartbeats, and so was taken for dead.

**The fix.** One that greets from another build does not count. That uncovered a second fault in the same case: with every host gone,
a lone guest of another build kept its office, and stopped runs for too few machines. A coordinator that lacks something now gives way
if more machines greet it from one other build than it has of its own.

**The tests.** `a_coordinator_that_lives_on_another_build_is_not_counted_as_lost` in `crates/engine/coordinator/src/attempts/tests.rs`,
and the kept case `living-coordinators-counted-as-lost`.

**The cost.** None.

**Tried against it.** Of 7,000 fresh seeds one failed, for [another cause](resumption-undoes-a-later-cancel.md).

**A later seed.** In seed 88100215 [a run that was found finished stopped needlessly](found-finish-stops-needlessly.md).
