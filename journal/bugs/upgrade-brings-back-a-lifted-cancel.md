# A cancel that had been lifted came back in mid-upgrade

**How it showed.** In one attempt at the kept case `cancel-overtakes-a-restated-checkpoint`, etcd was lost and a run resumed. An agent of another build then held office
for a moment, and a disk that had missed the resumption cancelled the run again.

**The cause.** A record that is written for other builds leaves out the cancels. The census then merged only those of earlier records' manifests.

**The fix.** It also heeds the resumptions that the present record's manifests show. If no disk with one has been heard yet, the cancel still wins, which costs one more `resume`.

**The test.** `a_lifted_cancel_stays_lifted_though_the_record_has_left_that_to_the_disks` in `crates/engine/coordinator/src/census/tests.rs`.

**The cost.** None.

**Tried against it.** With the fix undone, nine of 500 attempts at that case brought the cancel back, and with it none did. The first of the nine is attempt 52, so only the
unit test guards the fix. On real agents a disk missed a resumption that followed a loss of etcd, one or two hosts of three ran `bd93a2d` for a while, and the disk returned.
The run went on all three times. That script was not run without the fix. Reading found no hole but the one above.
