# A late resumption undid a cancel in mid-upgrade

**How it showed.** In seed 85096394 a run was cancelled, an agent of another build held office for a second, and a late copy of an earlier resumption then set the run going.

**The cause.** A record that is written for other builds leaves out the cancels, and a resumption was [dated](late-command-undoes-a-later-one.md) only against the record.

**The fix.** It is also dated against the manifests that the machines have told of. In the moment before a new coordinator has heard any of those, it could still pass.

**The test.** The kept case `late-resumption-after-another-build`.

**The cost.** None.
