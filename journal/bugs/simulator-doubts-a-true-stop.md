# The simulator doubted a true stop

**Who found it.** The simulator's seed 960010757. A second reader confirmed from its narrative that the product was right.

**How it showed.** A new record found a run finished, on the one machine that was up. A part there had decayed, so the run stopped after its patience,
as the guarantees say. The checker called that false.

**The cause.** For a run that names no GVT, `late_enough` counted every checkpoint, and the run's first was whole. But a finished run goes back to
none.

**The fix.** A finish binds the run whether or not it names a GVT.

**The test.** The case `nameless-finish-loses-a-part`. The planted bug `stop-a-whole-found-finish` makes the same stop with every piece in reach.

**The cost.** None.
