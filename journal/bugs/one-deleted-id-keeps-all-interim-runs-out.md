# One deleted id kept all of an interim generation's runs out

**Who found it.** Independent testing of the operator's tools, after the cure of identity.

**How it showed.** A deleted id was accepted again while a host was awaited. When that came, the other new run got 404 too.

**The cause.** That of [interim-takes-a-used-id-and-one-run-is-lost](interim-takes-a-used-id-and-one-run-is-lost.md).

**The fix.** The same. Both reproducers now wait in vain for their submission to be taken.

**The test.** The same test, which tries a kept run's id.

**The cost.** None.
