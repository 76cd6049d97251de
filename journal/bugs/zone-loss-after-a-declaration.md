# After a declaration, etcd did not outlive a zone

**How it showed.** With four hosts left in three zones, two of etcd's three members were in one, and its loss halted the cluster.

**The cause.** Voters were spread over the zones once, when the cluster first formed. A declaration took the first hosts that were left.

**The fix.** One rule now holds at all times. If other voters would be better, because they all have etcd or outlive any one zone, and every
host that was not declared dead has just been heard, the voters are exchanged as after a declaration. Who is dead and who lacks etcd travel
in a postscript that earlier builds do not read, so an upgrade keeps its record. At first any host could propose an exchange, and the simulation
found two etcds when dead hosts returned together. Now only a voter of an agreed set may.

**The test.** `after_a_declaration_etcd_is_spread_over_the_zones_that_remain_and_over_one_that_returns`, in `crates/cluster/register/tests/simulated/main.rs`.

**The cost.** An exchange forms a new etcd, so a run that is under way catches up. That now also happens when a zone that was declared dead returns.

**Tried against it.** The rule was read, and tried only [with zones given in turn](zones-given-in-turn-never-spread-etcd.md). Nothing was found.
