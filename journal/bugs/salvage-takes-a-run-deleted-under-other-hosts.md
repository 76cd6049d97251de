# `salvage` took a deleted run while a change of hosts was incomplete

**How it showed.** One disk missed the deletion of the last run. It and one that knew were started under other hosts, of which the third stayed down. `salvage` of the two
took the deleted run, and exited with 0, in each of ten tries (C24). It came with [the fix for stray runs](stray-run-shadows-a-home-run.md).

**The cause.** The deletions are set aside until every host has been heard. `salvage` applied them only to disks that still had the old cluster's label, and both had the new one's.

**The fix.** It also applies them to the manifests that a disk has brought from that cluster, as the agents would.

**The test.** `it_is_not_a_deleted_run_while_one_of_the_new_hosts_is_down` in `crates/cli/tests/cluster/salvaging.rs`.

**The cost.** None.

**Tried against it.** With real agents, the hosts were changed once and twice with one down, with disks of `bd93a2d`, and without ever starting the disk that knew. `salvage` took the kept run each time,
and exited with 3 when the deleted one was named. Beside two strays, of which one had another cluster's run with its id and one that run's deletion, it took the run at home.
