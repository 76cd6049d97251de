# A cluster run's folder could not be read without its cluster

**How it showed.** With the cluster gone, `status` of a stopped folder printed nothing and exited with 3. Without the credentials, `status` and `follow` exited with 2, though the folder held saved rows.
By reading, `follow` also ended short of the folder if the cluster or a part went out of reach while it printed.

**The cause.** They went by the folder only after [some answers](stopped-folder-is-passed-over.md) of the cluster's.

**The fix.** Whatever keeps them from the cluster, they go by the folder, and say why and that the run may have gone on. `status` then exits with 0, and `follow` with 3 after the folder's last row.
If there is no summary, `status` still fails, since a cluster's run outlives a command that is killed.

**The test.** `a_stopped_folder_is_read_without_its_cluster_or_its_credentials`, in `crates/cli/tests/end_to_end/unfinished_folders.rs`. The fix cost nothing.

**Tried against it.** A stopped and a killed folder were read without credentials and with the cluster off, from the start, the middle, the last row and beyond. `follow` gave the true rows and 3 each time, and `status` 0 only for the stopped one.
