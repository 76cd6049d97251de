# The name of a tombstone that had been filed stayed for ever

**How it showed.** In seeds 85046188, 85079994 and 85088512 the checker waited in vain for a deleted run's last file to go, and called the cluster stuck.

**The cause.** A [full disk](deletion-that-only-guests-kept.md) keeps a tombstone as an empty file, which is removed once `tombstones` has it. A power cut
undid the removal. The scrub compared only `tombstones` with what the agent knew, and so found nothing to do. No run was held up.

**The fix.** While the disk has any such name, the scrub has the tombstones filed again.

**The tests.** The three kept cases whose names begin with `name-of-a`.

**The cost.** One more listing of the disk in each scrub.

**Tried against it.** 265 variants of its cases and eight others added up to three deletions, power cuts, full disks, runs, killed agents, killed workers and filtered relays. None broke a promise.
