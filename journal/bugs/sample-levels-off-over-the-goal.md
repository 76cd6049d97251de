# A sample's study no longer converged where it had

**How it showed.** Once [a real queue repaid its saved headways](sample-understates-a-benefit.md), Winnipeg at 10% levelled off at a gap of 1.1% to 1.4%, and Barcelona at 2% at 1.6% to 2.4%.
With `queues.edition=3` they converged as before. Repaying more slowly, later or less brought the bias back, and not Barcelona.

**Cause.** Repaying only made two faults of the search matter. In a sample one vehicle adds a headway and a half to a queue, which is minutes at 2%, so many a driver switched to a queue that this made the slower.
And each switch then moved the gap up or down by chance. The step took every rise for an overshoot, and shrank until three trips in 3,700 switched, with 70 left that could save over 80 s.

**Fix.** Once a sample's gap has levelled off under 4%, [its study settles](../../docs/reference/studies.md#the-gap-exactly). The step shrinks with the iterations alone, and a driver who switches allows for what one more vehicle adds to a queue.
Neither did much alone. The rules of the road, the gap and the goal are as they were, so there is no new edition.

| seeds that converge | `bd93a2d` | before | after |
|---|---|---|---|
| Winnipeg at 10%, of 5 | 5 | 0 | 5, in 29 to 37 iterations |
| Barcelona at 2%, of the first 5 | 3 | 0 | 5, in 38 to 44 |
| The same, of 12 | 6 | | 9 |

The constants were chosen on those twelve seeds of Barcelona, and on small towns and grids. Winnipeg's hours are now 0.1% to 0.9% under the whole's, and were 0.7% over.
A first form began at the tenth iteration and allowed a headway and a half in every sample. It kept a grid at 70% from converging, so a study that is still making progress is left alone, and a larger sample allows for less.
Keeping a queue's repayment through a short gap did not help. Favouring large savings helped less, and was not needed.

**Test.** `a_sample_whose_gap_levels_off_still_settles`, in `crates/cli/tests/end_to_end/study_figures.rs`.

**Cost.** A sample's study that levels off has another digest. One that an earlier build began keeps the steps that it took, and settles from there on. Each trip that is drawn to switch takes one more search.
Kelheim still converges in 18 iterations with 33,818 hours. A tenth of either Chicago still does not, ends at about the same gap, and has 1.5% fewer hours, which is further under the whole's. A gap that stays over 4% gets no help.

**Tried against it.** By its author: grids at 25% to 90%, two towns, Anaheim at 2% and 10%, and Eastern Massachusetts at 2%, under two or three seeds each. All that had converged still do.

**Tried against it again,** by someone else, with fresh seeds. Of 14 samples of Winnipeg, Barcelona, Anaheim, the town and a grid, 12 converge where `442a910` had 2. The published networks' are within 1.5% of the whole's hours.
The town's at 2% to 10% are 6% under to 8% over, and at `442a910` 2% under to 8% over. Six comparisons of the town's samples had the verdict of `442a910`, and intervals that cover the whole's saving.
A study that settles had one digest sequentially, on three workers, and after a kill at four places. One that `442a910` left at those places finished, and passed `verify`.
One more cost came out: agents of an earlier build refuse `replanning.settles`, so the study stops with 2. Once they were upgraded, `resume` gave the usual digest.
