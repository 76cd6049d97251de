# Adopting while a host is awaited splits the cluster

**Who found it.** Independent testing of the operator's tools found it, as the sequel to [another bug](declaring-the-awaited-host-dead-hides-every-run.md).

**How it shows.** A new host never comes, and is declared dead. The operator adopts the earlier runs, which `runs` offers, and deletes one. Once the host is
unlisted, that run is back, and one that was submitted meanwhile gets 404.

**The cause.** An adoption says that the folder is another cluster's, and leaves it whole. The old list of hosts then serves that folder again.

**Why no fix was built.** The same disks may be strangers', which a kept test must be able to adopt, and whose own cluster must not get the deletion.

**The fix.** [The command line gives the id](../cluster-id.md), so there is no interim.

**The test.** `test_no_run_is_denied_nor_comes_back_when_a_new_host_is_declared_dead_and_then_unlisted`.
