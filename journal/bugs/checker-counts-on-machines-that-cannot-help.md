# The simulator's checker counted on machines that could not help

It called two true stops false.

In seed 160013422 a run had four members. Two only kept copies, since every worker that was started there died, and the other two had no room. The checker demands that a run use
all its members before it stops for room. It now leaves out an idle member whose workers die at that moment. The kept case is `idle-members-have-no-room-to-offer`.

In seed 160036221 two hosts of three changed their build, and so took office, as [the upgrade's rule](../../docs/reference/formats.md#upgrading-a-cluster) has it. A run's pieces were on the third host and on guests, which must stand aside.
The checker already allowed such a build to stop for too few machines. It may now stop for missing pieces too, if most hosts run it and its own machines have no whole checkpoint. A tie is judged as before.
The kept case is `ruling-build-lacks-the-pieces`.
