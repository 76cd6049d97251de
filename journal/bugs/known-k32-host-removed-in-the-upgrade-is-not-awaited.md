# Hosts that were removed in the upgrade from release 0.6 were not awaited

**Who found it.** A reading of the code, and then independent testing of the operator's tools.

**How it showed.** Two hosts saved a run while the third was off, and the upgrade took those two off the list. The list of runs passed for complete, and the run got 404.

**The cause.** That release's catalog names no hosts, and any of its disks was taken for proof that the present ones were all.

**The fix.** Its label has a hash of its first hosts. A disk is proof only if some list of the machines that will be awaited has that hash (`Home::had_hosts_among`). Otherwise the list waits for `first-hosts:ID`, which the operator can retire.

**The test.** `an_earlier_releases_disk_vouches_only_for_hosts_that_are_all_awaited` in `crates/cluster/node/src/saved/tests.rs`.

**The cost.** Up to a hundred thousand hashes at such an agent's start. The hash covers only the first five hosts, so a later one that is removed in that upgrade is still not awaited.
