# Listing a second host again shut out every other disk

**Who found it.** Independent testing of the operator's tools.

**How it showed.** The hosts went from two to one and back, beside three guests. A finished run then lacked half of its parts.

**The cause.** The guests' folders had joined the offshoot that lost the tie, and were shut out whole.

**The fix.** [Such a folder lends its files](tie-shuts-out-the-disks-of-half-the-hosts.md) of the runs that both sides keep.

**The test.** Those of that bug.

**The cost.** As for that bug.
