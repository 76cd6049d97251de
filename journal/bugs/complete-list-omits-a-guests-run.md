# A list that was called complete left out a run that only guests held

**How it showed.** Unlisted machines finished a run while the hosts were off. After etcd was lost, the hosts denied the run, and a repeated
submission took its published GVT back to 0.

**The cause.** A new record waits only for the listed hosts and for those whom their disks name. Nothing made sure that a host knew of the
run or of its holders.

**The fix.** A run is taken only if a host is among the members that save it, or has a *referral* to one of them. That is an empty file, so
a host whose disk is full can still keep it. A deletion is likewise acknowledged only once a host has it. A list of every guest on every
host was the other way, but it must either wait for ever for guests that have left, or agree on when to forget them.

**The tests.** `guests_take_a_run_only_once_a_host_will_have_a_new_record_wait_for_them` in `testing/simulator/tests/sim/blackouts.rs`, and
the checker demands it of every submission. The kept case `only-guests-have-the-run` now takes the path on which the run is refused. If
every host has been destroyed, the simulator's operator brings one back with an empty disk, as the refusal advises.

**The cost.** While every listed host is down, which needs an operator's etcd, no new run is taken and no deletion acknowledged. While all
their disks are full, a submission takes a second longer.

**Tried against it.** With real processes: a run that guests took while both hosts were full, the same with one host down, a repeated
submission after etcd was lost, and a deletion with every host down. All held. A deletion with one host full and the other down [did
not](deletion-that-only-guests-kept.md). Hosts that have an old manifest of a run do not wait for the guests that later cancelled it, so it
goes again, with no GVT, until those return.
