# A drain ran ahead of the register

**Who found it.** The project's own campaign, in seeds 2200014731, 2200088299 and 2200020486 at `76c629e3`. It has not been seen on real processes.

**How it showed.** A machine was released while the published manifest, or a piece of its state, had one copy elsewhere. In two seeds a repair had just saved a newer manifest.
In the third the coordinator was cut off from etcd, had saved a checkpoint that it could not publish, and was sent a cancel.

**The cause.** A run that is not at work was judged by the coordinator's own record, which has changes that etcd has yet to take. A successor knows only etcd's, whose checkpoint still needed the machine.
A deletion that etcd had not taken released a machine in the same way, though the run might stay. No seed showed that.

**The fix.** A machine is released only once etcd has every deletion, and every change to the catalog's entries for its runs. Other changes are not awaited, since a busy cluster always has some under way.

**The tests.** The two in `crates/engine/coordinator/src/drain.rs`, and the three kept cases `drain-leaves-*`.

**The cost.** A drain may take one more write to etcd and one more heartbeat. With such a change pending, it waits for as long as etcd takes no writes.
