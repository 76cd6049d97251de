# A drain lets go in the middle of an adoption

**Found by** independent testing of [a fix for a waiting drain](drain-awaits-an-adoption-that-has-nothing-to-take.md), which caused it.

**How it showed.** A holder was paused during `adopt`. Two waiting drains exited with 0, and erasing their machines left 6 of 9 parts on no disk.

**The cause.** `adopt` links pieces first, and manifests in a second round. A drain that compared the folders between the two found nothing unadopted.

**The fix.** That comparison was undone. An agent that restarted between the rounds still did the same, until [adoption became all or nothing](../atomic-adoption.md).

**The tests** are named there.
