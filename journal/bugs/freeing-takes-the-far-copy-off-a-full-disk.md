# The freeing took the only far copy off a full disk

**Who found it.** Independent testing of [the rule on distances](../spacing.md).

**How it showed.** The last of six hosts filled its disk, and another was rebooted. The pair (2, 5) became (0, 2), and 5 freed its copies. The loss of the first three hosts then lost parts.

**The cause.** A repair passes over a full disk. The freeing spared a copy that adds a zone, but knew nothing of the list.

**The fix.** A machine that can take no new copies is not told to free a run while it would widen the gap of any of its groups. That goes by the whole list: our first try counted the hosts that were up, and freed the copy during the reboot.

**The test.** `a_full_disk_keeps_the_only_far_copy`. The planted bug is `free-the-only-far-copy`.

**What it cost.** Such a disk keeps that run's surplus until it takes writes again.
