# The crowd of strangers was too small to fail its test

This was found by reading. `crowds_and_floods_are_dropped_with_bounded_memory` brings 1,100 strangers to each port, and allows the agent 96 MiB. Its own port
lets 1,024 wait, so an agent with no limit there would have needed little more than one with it.

The limits were right, and those of the agent's port and the relay's have unit tests. But nothing showed that the agent's port applies its own.
`a_crowd_cannot_take_all_of_an_agents_files`, in `crates/cli/tests/cluster/intruders.rs`, brings 4,000 and counts the agent's open files, which must stay under 1,300.

**Tried against it.** With the limit on strangers taken out, the newer test failed at 1,324 files, and the older still passed, with 62 MiB. So the older now also demands that each port turn a stranger out within 5 s
of the crowd's coming, which is before their time is up, and it then fails too. That shows nothing of etcd's port, which gives strangers only 2 s.
