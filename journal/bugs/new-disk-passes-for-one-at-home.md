# In a slow upgrade, a new disk can pass for one at home, and a deleted run returns

This bug is open. It is what is left of a case that [broke the fix for unlabelled strays](unlabelled-strays-pass-for-an-upgrade.md), and `04323e0` needed no power cut for it.

**How it shows.** Five hosts are upgraded from `bd93a2d`. One had missed a deletion with its whole record, one has a new disk, and one is late. The others take a run, and lose their record in a power cut.
When the late host comes, three of five know of the deletion, and yet the run is listed and copied to all five. It can be deleted again.

**The cause.** A labelled disk with a run from before the present record counts as at home, so the unlabelled ones are taken for strays, which spare every listed run. The new disk could
note that it took its first run while they were waiting for a majority. That has not been tried.

**The test.** `testing/known-bugs/saving/new-disk-passes-for-one-at-home` is expected to fail.
