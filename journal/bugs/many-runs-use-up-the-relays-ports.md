# The 65th run at work found no port for its relay

**How it showed.** Of 70 runs at once on two machines, four stopped with "address in use", and the machines called themselves sick.

**The cause.** A relay tried only 64 ports.

**The fix.** It tries every later port.

**The test.** `each_of_a_hundred_relays_finds_a_port` in `crates/cluster/node/src/agent/workers/mod.rs`.

**The cost.** None.

**Tried against it.** It was only read. Nothing was found.
