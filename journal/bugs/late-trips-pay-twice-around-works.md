# Late trips pay twice around works

**Found by** independent testing of the fixes to imports, counts and tolls, which caused it.

**How it showed.** Trips were held up past a study's end, and met works that began then. 100 trips paid 151 tolls.

**The cause.** Works after the scenario's end were passed over, though overtime and days go further.

**The fix.** That was undone, so [night works](night-works-put-a-toll-on-a-free-link.md) are open again.

**It has no test of its own.**
