# An older manifest undid the copies that a resumption had asked for

**How it showed.** In seed 77201510 a run was resumed with other `--copies`. The machines with that manifest were then cut off, and a new coordinator went on
from an earlier one of the same time, with the old number.

**The cause.** A run's settings were read from the latest manifest in reach, though the record knew of a later one.

**The fix.** The number of copies then comes from the record. The other settings cannot, since it does not hold them. They bear only on speed and memory, and
the only other choice is to stall until that manifest is back.

**The test.** The kept case `settings-of-a-resumption-are-out-of-reach`.

**The cost.** None.

**Tried against it.** A run that was stopped, or being recomputed, [still lost the number](stopped-run-loses-its-copies.md). That is mended.
