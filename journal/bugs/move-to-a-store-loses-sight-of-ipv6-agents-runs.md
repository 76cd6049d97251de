# A move to a store hid the runs of agents with IPv6 addresses

**Found by** independent testing of the operator's tools.

**How it showed.** The runs lay in `[::1]:PORT`, as the changelog says, and each agent made an empty `%5B::1%5D:PORT`.

**The cause.** The store's library escapes brackets in a path.

**The fix.** A folder is named by the address as it is. One with the escaped name is found too.

**The test.** `an_ipv6_agent_finds_its_folders_in_a_store_under_either_spelling` in `crates/cluster/node/src/saved/uniting_tests.rs`.

**The cost.** None.
