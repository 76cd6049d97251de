# An earlier build's disks from another cluster can pass for an upgrade

This bug is open. It is what is left of [a stray run that shadows one at home](stray-run-shadows-a-home-run.md), and of
[copied disks](copied-disks-count-as-one-cluster.md). It needs an id that two clusters have used, and the loss of the record that the home run was submitted under.

**How it shows.** Two of three hosts get disks that an earlier build left in another cluster, which had deleted that id. The run on the third is destroyed.
If that cluster had kept its run instead, the id gives that one's digest, though the third host keeps its files. That was seen at `dcf5206`, and has no test of its own.

**What was mended.** A disk whose manifests all name other addresses has moved, and is treated like a labelled one. The test is
`an_earlier_builds_disks_that_served_at_other_addresses_do_not_pass_for_an_upgrade`, in `crates/cli/tests/cluster/two_clusters.rs`. Nor is it an upgrade if one of the first hosts answers
within two seconds that its disk has runs and came from nowhere else. That test is `an_earlier_builds_disks_do_not_pass_for_an_upgrade_beside_a_host_that_has_this_clusters_label`. It costs those two
seconds in an upgrade with a host down, and one more question between agents, `GET /native/CLUSTER`.

**What was mended next.** A disk with no run shows nothing of where it served. So it waits until all hosts are heard, and spares every run that is listed, unless that was submitted under its own record.
A host that was itself upgraded long ago now counts as at home, and a new disk that has only taken runs since does not. No disk deletes a run that a later record than its own took. The tests are
`an_earlier_builds_disks_that_have_no_run_do_not_pass_for_an_upgrade`, `an_earlier_builds_disks_that_kept_their_addresses_delete_no_run_of_a_host_that_was_upgraded_before`,
`an_upgrade_keeps_a_deletion_though_a_new_disk_takes_a_run_before_the_last_host_is_up` and `an_id_is_not_used_again_while_its_deletion_waits_for_a_host`.
It costs this: while a deletion waits, its id gets 503. And if no disk that knows of a deletion has any run, a host that missed it with its whole record
[brings the run back](deleted-run-returns-if-no-host-knows.md), where it used to be destroyed whether or not it was the same run.

**What was tried, and undone.** At `1e2576f`, disks that had runs also held their deletions back, until every host that those runs did not name had answered. That spared a labelled host that was down.
But it struck every upgrade with a host down: a deleted id was accepted again and its new run was later destroyed, and after a restart a deleted run came back for good. Even with those mended,
such an upgrade would answer for no deleted id until the host returned.

**Why the rest cannot be.** What is left are disks with runs that were saved at these very addresses, beside a host that is down or is unlabelled too. Take a cluster whose third host is switched off, which then
loses its record, finishes one run, deletes another, and is upgraded. Two disks have a run, a tombstone and an epoch of one record, and the third has the deleted run and an epoch of another. Those are
the same files as if the two had served another cluster. This history demands that the run go, and the other that it stay. We keep what the earlier build did, since an upgrade is usual and a
second cluster at the same addresses is not. A copy of a disk that deleted a run elsewhere, and began no epoch, likewise has the files of a host that is upgraded late.

**The reproducer** is `testing/known-bugs/saving/unlabelled-strays-pass-for-an-upgrade`.

**Tried against it.** Real agents of `bd93a2d` finished two runs and deleted one, and were upgraded to `b4ec8a7`. Three hosts went all at once and by machines: with a host down,
with one new disk, and with a deletion that one disk had missed. Five went by machines with a new disk and a host down, and at once with a new disk and a missed deletion. Three and five
went with a disk that had missed a whole record too. In all of these the one run was served and the other stayed deleted. Two cases of five hosts that went at once, one with a new disk,
were worse than at `7bedfd4`, since an empty disk passed for one at home. With a host down as well, the finished run got 503 until that returned. And if a host had missed the record under which
the run was deleted, **the deleted run came back**, in three tries of three.

Both are mended. A host now counts as at home only if its disk has a manifest, this cluster's label and no mark of having come from elsewhere, so neither an empty disk does, nor an
unlabelled one that was taken for a stray. Both cases then passed with the real builds. The test is `an_upgrade_with_a_new_disk_keeps_a_deletion_that_a_host_missed_with_its_whole_record`.
It takes 16 s, and with the agents of `b4ec8a7` it was still waiting after 100 s, three times of three. Real builds then broke that change twice, with a host that had once been upgraded, and with a new disk
that had taken a run. Those are among what was mended next.

**Tried against it again.** `GET /native` was broken in two ways with real agents, at `04323e0`. A disk that had ever been upgraded, or whose hosts had ever changed, never counted as at home, so two strays **destroyed its run** though it
was up and labelled. And a new disk counted as at home once a run had been submitted, so **the deleted run came back** in an upgrade with a late host.
At `1e2576f` the same three stories all end rightly.

**Tried against it again.** Real upgrades from `bd93a2d` with a host down found the two harms of what was undone. At `886a668` both stories end rightly, and so do those three, and eight upgrades of three or five hosts,
at once and by machines, with a host down, a new disk, a missed deletion or a missed record. With a power cut before the late host comes, [a new disk still passed for one at home](new-disk-passes-for-one-at-home.md).

**Mended since.** See [disk-identity](../disk-identity.md).
