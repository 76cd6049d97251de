# `--dead` chose hosts that have no etcd

**How it showed.** With etcd on the first five hosts only, as the guide says, and three of them dead, no new etcd formed.

**The cause.** The voters were the first hosts that were left, whatever they had installed.

**The fix.** Each host says whether it has etcd, and [the rule that spreads the voters](zone-loss-after-a-declaration.md) passes over those that do not.
If none has it, the cluster's answers say where to install it.

**The test.** `a_declaration_passes_over_hosts_that_have_no_etcd`, in `crates/cluster/register/tests/simulated/main.rs`.

**The cost.** With only two such hosts left, etcd has one member.

**Tried against it.** With the first, second, fourth and eighth of ten hosts dead, `resume --dead` finished the run.
