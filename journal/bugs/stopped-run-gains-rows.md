# A stopped run gained rows

**How it showed.** A cancelled run was shown as stopped, and a moment later had more rows, so `follow` ended with fewer than the summary
had.

**The cause.** The stop was recorded at once. The repair that put it on the disks then took up the furthest whole checkpoint, which could be
one that the stop had overtaken before it was published.

**The fix.** While a stopped run's own checkpoint is whole, a repair takes up none that the same record left unpublished. Those stay on the
disks, and `resume` starts from them. Holding back the stop until the repair had ended would not have been enough: a run that stops for too
few machines is repaired only when they return.

**The tests.** `testing/simulator/tests/sim/orders.rs`. The simulator's checker had demanded the very thing that was the bug, that every
repair take up the furthest checkpoint. For a stopped run with a whole checkpoint that demand is replaced by its opposite,
`check_stop_is_final`, and it stands for all others.

**The cost.** A stopped run may keep two checkpoints' state until it is resumed or deleted. One that is cancelled as its last checkpoint is
being saved needs a `resume` to be called finished.

**Tried against it.** Of 25 real runs that were cancelled amid checkpoints, none gained rows. After a power cut on every machine eight did:
a new record cannot tell that the overtaken checkpoint was never published, and takes it up.
