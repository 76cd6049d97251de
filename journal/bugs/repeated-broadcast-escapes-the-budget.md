# One broadcast after another escaped the budget

**How it showed.** One LP sent a million messages in each of four ticks, all due in the next, on four real workers of a release build with 40 MiB. The fullest had 46 MiB of its own, and 62 with the
program's shared pages. With one such call it had 20, with 300,000 messages in each 26, and with a budget of 128 MiB, 120. The runs finished.

**The cause,** as far as reading shows. A worker still held its share of one broadcast when its share of the next came, and the sender held [the whole of that, packed](heavy-tick-stops-a-run.md), as well.
All of it was certain, so no retreat freed it. The state that the balancer is told of stayed under the four fifths at which a run stops.

**The fix.** The lighter events of a tick now go first (`kernel/src/tile/for_good.rs`).

- A tile that is run for good gives way before its first large call. Reports say whether anything else is left at GVT, and once nothing is on any worker, a poll lets the large calls go.
- The sender holds only [as many messages as it has room for](one-call-fills-dozens-of-workers.md).
- A long inbox grows by an eighth, where it doubled.

Letting only the sender's own tiles go first was not enough: a receiver that was 64 times slower reached 59 MiB of 40.

**The test.** `one_broadcast_after_another_keeps_its_workers_to_the_budget` in `testing/simulator/tests/limits`, which now has that slow receiver too, and events that leave rows. Its fullest worker reached 49 MiB, and now 32.

**The cost.** A byte in each poll and report, and about two more rounds for a tick with a large call. What follows the call in its own tile still waits for it. A tile goes on without giving way if its LP's rows
of that tick have begun to leave.

**Tried against it,** by its author. 99 drawn runs of heavy calls and ticks on real workers, with tiles moving, kills and pauses, all had the sequential results, though [bursts](bursts-overfill-a-small-worker.md) still overfill small workers.
2,000 fresh seeds kept the promises.

**Tried against it,** by a second reader. The [same drawn runs](one-call-fills-dozens-of-workers.md) had several large calls in a tick, on one to four workers, some in lock step. None hung or had a wrong row.
Reading found no way for two workers to wait for each other, or for an LP's rows to be parted when its tile gives way.
