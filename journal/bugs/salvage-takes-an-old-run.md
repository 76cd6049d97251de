# `salvage` took the run that was repaired last

**How it showed.** Without `--run` it gave last week's run, and called it finished.

**The cause.** It took the manifest with the highest epoch, and a repair takes a new epoch.

**The fix.** It takes the run that was submitted last, which is the order in which agents list them.

**The test.** `it_is_not_an_older_run_that_was_repaired_since`, in `crates/cli/tests/cluster/salvaging.rs`. It now reads one manifest of each run.

**Tried against it.** The change was only read, and nothing was found. Among the disks of several clusters, epochs do not say which run was last, so use `--run` there.

**Tried again.** A new record that formed without the disk with the highest epoch used lower numbers, and its run lost to an older one. Numbers are now compared
only within one record. One record follows another if a disk or a run went from that to it (`crates/tidewarp/src/succession.rs`), and where the disks do not show
that, `salvage` exits with 2 and asks for `--run`. The test is `it_is_not_an_older_run_whose_epoch_had_a_higher_number`. The cost is that it also asks among
the disks of several clusters.

**Tried against it.** With three disks and each two of them, after power cuts, wiped disks and a late one, it took the last run or asked. It took the last on disks that `bd93a2d` and `79c8876` had written.
But it asks more often than is said above. A new record saves finished runs again and removes their old manifests, so one more power cut leaves no sign of which of two earlier
records came first. With every disk intact it then exited with 2 in four tries of four, where `79c8876` took the right run. [That is mended](salvage-asks-after-power-cuts.md).
