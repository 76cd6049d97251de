# A run that was found finished stopped, though it could have caught up

**How it showed.** In seeds 85019586, 85020280, 85040796, 86008834 and 88100215 a new record found a run finished on too few disks, and those were then lost. The run stopped
for its manifest or parts, though an earlier checkpoint was whole (G37).

**The cause.** A repair treated every finished run alike. But this one had named no GVT, and so was free to go back.

**The fix.** Once its patience is used up, such a run is queued to catch up, if it has a checkpoint to go on from. If a cancel is in force it is stopped as cancelled.

**The test.** The five kept cases `found-finish-*`.

**The cost.** None. The run leaves the state `finished` just when it did before.

**Tried against it.** The five cases held in [the variants with more commands and builds](cancel-is-taken-for-a-repeat.md).
