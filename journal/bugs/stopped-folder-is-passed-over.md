# `follow` and `status` passed over what a stopped cluster run's folder holds

**How it showed.** After `delete`, both exited with 2 and printed nothing, though the folder had thousands of saved rows. After a loss of etcd with older disks,
`follow` printed 3,158 of the folder's 13,825 rows, and ended as if that were all. And while the one machine that `run` had been given was down, no command
could reach the cluster through the folder.

**The cause.** They went by the folder only if it was finished, and it recorded only the URLs that the user had typed.

**The fix.** They go by the folder, and say so, if the cluster knows no such run, or has stopped it with fewer rows. `follow` also does if the cluster cannot
answer. The first five hosts are added to the folder's URLs before the run is submitted.

**The tests.** `a_stopped_folder_is_read_though_its_cluster_has_less` and `a_folder_leads_to_its_cluster_without_the_machine_that_was_named`, in
`crates/cli/tests/end_to_end`. The fix cost nothing.

**Tried against it.** `follow` gave every row of the folder when the run was deleted after a kill, and when the cluster was off, wiped, wiped with a host unheard, or had older disks or no parts.
`status`, `cancel` and `resume` worked with the named machine down. But a run that [stops while it is followed](followed-run-stops-behind-its-folder.md) still ended short of the folder.
With the cluster off `status` exited with 3, and without the credentials `follow` exited with 2. [Both now read the folder](folder-is-unread-without-its-cluster.md).
