# A build that tied stopped a run that the other could carry on

**How it showed.** In seed 100804882 two hosts ran each build. They took turns in office, and the build that was left there stopped a run for pieces that the other had. Nothing was lost.

**The cause.** A coordinator gives way to an equal only once. Both had done so while waiting for a new record's census, before either had tried the run.

**The fix.** To take a census gives a coordinator its turn back. A record has one census, so equals still cannot take turns for ever.

**The test.** The kept case `tied-build-stops-a-run`. In seed 100805494, which seemed to be of this kind, [the checker was wrong](../replaced-tests.md). It is the kept case `minority-build-keeps-the-office`.

**The cost.** After a loss of the record, a run that no group can carry on may see one more change of office before it stops.

**Tried against it.** 271 variants of six kept cases of cancels, builds and guests had up to three more faults or commands, at `462deb3`. No run was stopped falsely. One variant of `minority-build-has-a-run-at-work`, with one more resumption, is found to wait for a fault to end. In one like it the run was at work all the while: that case saves only every 30 s, and the resumption came 10 s into the 40 that the checker allows between checkpoints.
