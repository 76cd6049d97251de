# `salvage` takes a deleted run while a change of hosts is incomplete

This bug is open. The rows are that run's own, and `--run` chooses another.

**How it shows.** One disk missed the deletion of the last run. It and one that knew were started under other hosts, of which the third stayed down. `salvage` of the two
took the deleted run, and exited with 0, in each of ten tries. At `aea6854` the same story had taken the right one.

**The cause.** The deletions are set aside until every host has been heard. `salvage` applies them only to disks that still have the old cluster's label, and both have the new one's.

**The reproducer** is `testing/known-bugs/saving/salvage-takes-a-run-deleted-under-other-hosts`.
