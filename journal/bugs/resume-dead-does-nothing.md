# `resume --dead` did nothing on a finished folder

`resume` returned as soon as it found the folder whole, so neither `--dead` nor `--recompute` reached the cluster.

Both are now sent for a finished folder too, whose summary stays as it is, and `--dead` for a finished study. `--dead` is refused
for a run that is not on a cluster. The test is `resume_of_a_finished_folder_declares_hosts_dead`.

**Tried against it.** It was given a finished study, and a finished run that the cluster had deleted, which is refused with the
cluster's reason. With a silent cluster both reach for it, but [mishandled Ctrl-C](ctrl-c-says-stopped-but-run-goes-on.md).
