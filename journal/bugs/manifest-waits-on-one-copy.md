# The manifest of a run that waited could stay on one disk

**How it showed.** In seed 84016766 a run waited for absent machines that might have had its build. One disk had its manifest, and a new machine got no copy for the whole patience (G9).

**The cause.** Only an epoch wrote a manifest, and this run could open none.

**The fix.** While [its pieces are copied again](pieces-wait-on-one-copy.md), every member is also given the manifests that the record names, unchanged. A last manifest is
left out if the run names no GVT, since its copies would prove a finish that is not proved. The first form made agents log a missing piece twice (seed 100000570), so a member now
takes its inventory again after such a copy.

**The test.** The kept case `manifest-waits-on-one-copy`.

**The cost.** One new message.

**Tried against it.** It held in [the variants of waiting runs](waiting-run-holds-the-queue.md). By reading, a copy cannot prove a finish, outlast a deletion or get past the wait for brought runs.
But after a restart, a copy that is the disk's latest manifest keeps it from naming any guests to a new record. That was not brought about.
