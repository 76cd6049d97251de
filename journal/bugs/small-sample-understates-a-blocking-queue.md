# A small sample understates a queue that blocks others

**Found by** a review of the documented limits. It is what [two earlier fixes](sample-understates-a-benefit.md) left: a sample of 2% finds 128 hours of 290.

**Cause.** That queue has six simulated vehicles at its longest. A link saves up two headways, lest chance make queues, and repays them only after four long waits.

**Tried.** The first two columns are hours of delay at 2%, over six seeds. The second is of the same road, with 25 streams that fill 89% of the narrow link.

| | overloaded | not overloaded | Anaheim's study at 2% |
|---|---|---|---|
| All the trips | 290 | 2 | 31,991 hours |
| **As it is** | 128 | 11 | 32,230, in 16 iterations |
| The rules of a sample of half, with one headway | 188 | 30 | |
| No saved headways or spare places | 241 | 69 | |
| Repaying once 8 vehicles in a row have drawn on the savings | 188 | 17 | 32,444, and a gap of 2.3% after 60 |
| The same after 4 | 207 | 32 | 32,570, in 17 |

None comes within a tenth, and each adds delay where there is none, so none was kept. In a model of a point queue the last was within 3% on even streams. What it still lacks is probably the blocking, which a link of a few places begins late.

**What was done.** The figure is withheld, and [a range that holds the truth](../what-a-sample-cannot-tell.md) stands in its place.

**Test.** `drawn/samples.rs`, in the end-to-end tests. Verdicts are reached on all the trips, and do not have this error.
