# A cancel that had been lifted came back in mid-upgrade

**How it showed.** In one attempt at the kept case `cancel-overtakes-a-restated-checkpoint`, etcd was lost and a run resumed. An agent of another build then held office
for a moment, and a disk that had missed the resumption cancelled the run again.

**The cause.** A record that is written for other builds leaves out the cancels. The census then merged only those of earlier records' manifests.

**The fix.** It also heeds the resumptions that the present record's manifests show. If no disk with one has been heard yet, the cancel still wins, which costs one more `resume`.

**The test.** `a_lifted_cancel_stays_lifted_though_the_record_has_left_that_to_the_disks` in `crates/engine/protocol/src/coordinator/census/tests.rs`.

**The cost.** None.
