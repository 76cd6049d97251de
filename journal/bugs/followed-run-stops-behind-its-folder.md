# `follow` ends short of its folder if the run stops meanwhile

This bug is open. It is what is left of [a wider one](stopped-folder-is-passed-over.md).

**How it shows.** The disks came back older than a run's folder, and the run was resumed and then cancelled. `follow` printed 2,363 of the folder's 14,951 rows, and ended as if that were all.

**The cause.** It compares the folder with the cluster only as it starts, when the run was at work.

**The reproducer** is `testing/known-bugs/saving/followed-run-stops-behind-its-folder`.
