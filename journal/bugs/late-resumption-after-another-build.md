# A late resumption undid a cancel in mid-upgrade

**How it showed.** In seed 85096394 a run was cancelled, an agent of another build held office for a second, and a late copy of an earlier resumption then set the run going.

**The cause.** A record that is written for other builds leaves out the cancels, and a resumption was [dated](late-command-undoes-a-later-one.md) only against the record.

**The fix.** It is also dated against the manifests that the machines have told of. A new coordinator [first waits to hear them](late-cancel-in-mid-upgrade.md).

**The test.** The kept case `late-resumption-after-another-build`.

**The cost.** None.

**Tried against it.** The kept case was replayed in 60 attempts, of which 26 took its path, and in 240 variants with one more resumption, of which 98 had
another build in office. None broke a promise. By reading, a fresh resumption cannot be refused for ever: it is compared only with cancels under the present
record, whose revision it has seen, and each refusal raises that revision. But a late *cancel* is still dated only against the record, so it could stop a
resumed run until a manifest has put the cancels back there. No variant showed that, but [real agents did](late-cancel-in-mid-upgrade.md).

On real agents, about 4,000 late resumptions came while hosts went to `bd93a2d` and back in five ways. None was obeyed, either before or after cancels were mended.
