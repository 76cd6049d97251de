# Another cluster's run could take the id of one at home

It needs two runs with one id and different scenarios, which ids that are drawn at random never give.

**How it showed.** A disk from another cluster joined, and etcd was lost. The id then gave the stray run's digest, if the home run's disks came
later or the stray disk had kept its address. And if most of the first hosts got disks from a cluster that had deleted that id, the home run was destroyed.

**The cause.** A new record entered a run as soon as any disk showed it, and told a moved disk only by its address. Deletions that were inherited held for
every run.

**The fix.** As a disk leaves a cluster, it marks its manifests as brought. A run that only such manifests show is entered once every host has been heard
or declared dead, and a run that was saved here comes first. The disk then drops the marks, but for a run whose id was taken. Inherited deletions wait for
the same moment, and pass over every run that is listed. `salvage` reads the marks too.
Replacing the stray's entry afterwards had been tried, and still gave the wrong digest until then.
Waiting only for most hosts would not do either, since two of three disks can be strays.

**The tests.** In `crates/cli/tests/cluster/two_clusters.rs`, `another_clusters_run_never_answers_for_one_whose_disk_comes_later`,
`disks_that_come_together_from_another_cluster_do_not_delete_a_run_that_was_saved_here` and `a_brought_run_is_taken_in_once_the_silent_host_is_declared_dead`
fail on the old code, and so does the one of `salvage`.
`the_runs_do_not_wait_for_a_host_that_has_been_replaced` guards against waiting too long. The census has a test of its own. The simulator
has only one cluster, and so no case. The old reproducer can no longer get the stray run listed.

**The cost.** After the hosts have changed and etcd is new, the earlier runs get 503 while a listed host is down, until it is declared dead, and otherwise
for one more second. If the coordinator and every holder of such a run fail meanwhile, the run is unknown until one holder is back. A few bytes for each
manifest that an agent tells of, and two more kinds of empty file. An agent whose disk has moved no longer starts up to 15 s late.

An upgrade from unlabelled disks must go on while a host is down, so there most of the first hosts [are still believed](unlabelled-strays-pass-for-an-upgrade.md).

`under_other_hosts_a_deletion_holds_however_late_the_disk_comes_that_knows_of_it` used to wait until the deleted run was listed, which is this bug. At that point
it now demands an empty list that says it is incomplete. Its other demands are the same.

**Tried against it.** With real agents, the coordinator was killed within two seconds of the last host's start, six times. The brought run never got 404 and was listed in the end, and a deleted one was never served.
With a host replaced, [the deletions waited for ever](deletions-wait-for-a-replaced-host.md). And if, besides, another host is down while a new run is saved and the coordinator changes, the brought runs
wait for the replaced host too, since a new coordinator no longer knows it for a former one. The answer names it, so that it can be declared dead.
