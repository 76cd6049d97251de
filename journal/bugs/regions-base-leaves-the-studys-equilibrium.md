# A region's base left the study's equilibrium, and its audit passed a verdict that was a third too large

**Found by** independent testing of a planner's commands.

**How it showed.** On a drawn grid, a closure that costs 94 hours was said to cost 125 (122 to 136), settled and audited.

**Cause.** One link beyond the region had a queue of the region's own trips besides its replayed delay, which made 8 hours of 1. The grid is full of near ties, so drivers answered that by routes that took 37 hours off the base. The audit did find an error of 7.4 hours, six times the seeds' margin. But a region failed only for a tenth of the effect, as if an error stayed the size that it is on fixed routes.

**Fix.** A region is drawn again for any error that the seeds agree on and that is over a fiftieth of the effect, which is what the next region was already allowed to leave out. If the budget forbids that, an error of under a tenth still leaves a verdict, and now widens both sides of its interval. To set the base against the study would not do: in a large city a region's base rightly falls by hundreds of hours.

**Test.** `a_small_sure_error_that_tips_near_ties_has_the_region_drawn_again`, in `crates/cli/tests/end_to_end/drawn/audits.rs`.

**Cost.** One more round for a region whose error is between a fiftieth and a tenth of the effect. That was not measured in a large city.
