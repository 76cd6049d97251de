# Zones that were given by a rolling restart never spread etcd

**How it showed.** The members stayed on the first five hosts, and the loss of the first zone halted the cluster.

**The cause.** The one chance to spread them was used up by the first host to have a zone, when the others had none.

**The fix** and its cost are those of [the same after a declaration](zone-loss-after-a-declaration.md). A host that starts also tells the voters.

**The test.** `zones_that_are_given_to_one_host_after_another_spread_etcd`, in `crates/cluster/register/tests/simulated/main.rs`.

**Tried against it.** Nine hosts were given their zones from the last to the first, and then the second zone was lost. The run went on.
