# `follow` ends short of its folder if the run stops meanwhile

This was what was left of [a wider one](stopped-folder-is-passed-over.md).

**How it showed.** The disks came back older than a run's folder, and the run was resumed and then cancelled. `follow` printed 2,363 of the folder's 14,951 rows, and ended as if that were all.

**The cause.** It compared the folder with the cluster only as it started, when the run was at work.

**The fix.** It compares them again when the run stops, and goes on in the folder from the row that it had reached. The fix cost nothing.

**The test** is `a_followed_run_that_stops_behind_its_folder_gives_all_the_folders_rows`, in `crates/cli/tests/end_to_end/unfinished_folders.rs`.

**Tried against it.** With real agents, five commands followed such a folder while its run was interrupted, from rows 0, 10, the middle, five before the folder's end and five after it. Each printed just the folder's rows from there, and exited with 3.
