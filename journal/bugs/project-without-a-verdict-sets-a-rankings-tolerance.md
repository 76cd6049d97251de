# A project with no verdict set a ranking's tolerance

**Found by** independent reading of the code.

**How it showed.** It was not seen in a run. A huge figure from gridlock would have ended the iterations of every other project.

**Cause.** The tolerance was a share of the best of all figures.

**Fix.** Only figures that can be relied on count.

**Test.** `only_overlapping_or_loose_figures_that_matter_are_in_doubt` in `ranking/order.rs`.

**Cost.** Such a ranking may iterate for longer.
