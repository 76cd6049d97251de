# A finished run answered 503 for ever on fewer machines than it had copies

**Who found it.** `a_cluster_that_began_with_copies_of_anothers_disks_does_not_take_its_later_deletions`, in 4 tries of 42.

**How it showed.** A run of three copies finished, and the power was cut before any catalog had that. Two machines adopted two of its disks. It was then listed as queued,
and answered "its pieces are being looked for" for ever.

**The cause.** Two rules left a gap between them. The census takes a run for finished if every machine has its last manifest, but judges only when it first sees that manifest.
An adoption gives it to one machine before the others, so a heartbeat in between had the run entered as an end that awaits proof. A survey then found every piece, but recorded
that only by an epoch, which needs a machine for each copy. Nothing stopped the run either, since it lacked no piece.

**A wrong guess.** Stale catalogs alone did not bring it back, since the heartbeat must also fall between the two steps. The test was made to wait for a catalog, which hid it.
To adopt the disks one at a time brings it about every time.

| option | why not |
|---|---|
| The census judges again whenever a disk or a machine changes | It still hangs if only one of the two has the manifest, or a third machine is up whose disk takes no writes |
| Stop the run after its patience | Clients of the earlier record may have seen it finished, and nothing is lost |
| **A survey that finds every piece records the finish, whether or not it can open an epoch** | Built |

**A second race.** With only that, the new test failed in 11 tries of 36 on crowded cores. A machine tells of its catalog before its files, so the queue could start the run from the adopted entry, whose
manifest had long been tidied away. The run then stopped for too few machines, and `adopt` waited for that manifest. Now the adopted entry already names the furthest manifest, and a job gives the proof as a survey does.

**The tests.** `test_a_finish_that_no_catalog_has_is_proved_by_fewer_machines_than_it_has_copies` in `testing/operations/test_adoption.py`. The first test no longer waits for a catalog.

**The cost.** Such a run names no GVT until it has all its copies.
