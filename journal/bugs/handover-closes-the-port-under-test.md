# A test knocked on a port that a change of coordinator had closed

**How it showed.** `only_this_clusters_certificate_opens_a_listener_for_nodes` failed once under load. With the coordinator paused for 120 ms in every
124 until it called itself sick, it failed 6 times in 8.

**The cause.** The test was wrong, in two ways. A starved coordinator among three machines rightly leaves office. That ends the epoch, and its relay's
port closes: four of the failures were refused connections. In the other two the rig missed the change of coordinator, since it looked only at the
next line of the log.

**The fix.** That test and `crowds_and_floods_are_dropped_with_bounded_memory` now run on two of three hosts. A coordinator is never spared among two
machines, and etcd still has peers, and needs them both. So they allow no new epoch at all, where they had allowed one for each starved coordinator.
The second reads the GVT from the attacked machine's manifest, since no status names one while a host is unheard. For the other tests, the rig counts
a resignation that comes while the machine is still sick.

Under the same pauses the first test then passed 8 times in 8.
