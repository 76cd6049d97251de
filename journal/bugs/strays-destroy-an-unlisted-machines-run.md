# An earlier build's strays destroyed a run that only an unlisted machine had

**How it showed.** Two of three hosts got unlabelled disks from a cluster that had had the same addresses, and had deleted an id. The run with that id at home was left on an unlisted machine, which was up and labelled.
It was destroyed. `442a910` spared it if the third host had taken some run meanwhile, since that [passed for being at home](new-disk-passes-for-one-at-home.md).

**The cause.** Only the first five hosts were asked whether they were at home.

**The fix.** Before a listed run is deleted in what seems an upgrade, its other holders are asked too. One that an earlier build left under the run's own record does not count, since it may only have missed the deletion.

**The test.** `nor_one_that_only_an_unlisted_machine_has`, in `crates/cli/tests/cluster/two_clusters.rs`.

**The cost.** Up to ten seconds for each such run, if one of those holders is down. In a true upgrade, a deleted run that a disk has brought back now also stays if an unlisted holder passes for being at home.
In two real upgrades with an unlisted holder that had missed the deletion and its record, the deletion held.

**Its limit.** A machine whose runs are not yet listed is as good as down, which is [still open](unlabelled-strays-pass-for-an-upgrade.md).

**Tried against it.** At `480b695`, real agents played the test's story with strays of `bd93a2d`. The run was spared though its holder was paused for 7 s as the last stray came. `442a910` destroyed it with no pause.
But if `bd93a2d` had made the home run, and its cluster had since been upgraded, **it was destroyed though its holder was up and labelled**, as it is at `442a910`. That is the holder that the fix does not count.
These had the test's mark on the third host. Without it that host had a copy by then, and the run was spared in both stories.
In a true upgrade with a late host and a new unlisted machine, the deletion held, and that machine was never given a copy.

**What was mended next.** Such a holder now counts if it also has a run of another record, from before those disks came. The story that had destroyed the run now spares it, and three true upgrades with an unlisted machine keep their deletion.
The test is `nor_if_that_machine_was_upgraded_with_the_run_on_it`. A holder with no such run has the files of one that missed the deletion, and that stays open.

**Tried against it again.** That story destroyed the run at `dcf5206`, and spared it at `e7cab94`. In four true upgrades an unlisted machine had missed the deletion, had an older run too, and a host was late.
The deletion held in each, but the run was never listed in them, so they very likely did not reach this change.
