# A command was acknowledged on a minority of the hosts

**Found by** the simulator, in two of 1,500 seeds.

**How it showed.** A coordinator that reached one host acknowledged a command. A new etcd could then be formed without any disk that showed it.

**Cause.** Hosts that were out of reach were taken to be down.

**Fix.** With a supervised etcd, most of its hosts must have the command. They are up, since the record was written. An operator's etcd shows nothing of the hosts, and the cluster is meant to go on without them, so there the rule stays.

**Test.** `a_command_needs_most_of_etcds_hosts_even_if_the_coordinator_reaches_fewer` in `crates/engine/coordinator/src/commands/tests.rs`.

**Cost.** Such a command gets 503 until another agent coordinates.
