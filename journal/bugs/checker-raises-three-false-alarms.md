# The simulator's checker raised three false alarms

In seed 161018408 an old disk took the place of a copy that had just been made, 1.5 ms before the manifest was published. Its own copy had decayed unseen, and the fake disk
did not note that as a loss, as it does when a file decays in place. It now does. The kept case is `old-disk-brings-back-decay`.

In seed 161025804 a record heard of one cancel but not of the next, took a resumption, and was lost. The later cancel then won, as [the guarantees](../../docs/reference/guarantees.md) say that it may.
The checker now allows that, and only that: the cancel must be one that the resumption's manifest does not know, under another record. The kept case is `unheard-cancel-outdoes-a-resumption`.

In seed 161043365 a repair restated the start of a queued run, and rightly passed over state that only another build could read. The manifest still named that build, so the checker
took the state for readable. Here the checker is unchanged: a manifest with no state now names the build that wrote it, which nothing else reads. The kept case is `restated-start-names-another-build`.
