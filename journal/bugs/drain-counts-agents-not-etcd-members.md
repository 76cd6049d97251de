# A drain that left etcd without a majority was granted

**Who found it.** Independent testing of saving and disks.

**How it showed.** One of three hosts had an agent but no member of etcd. Another was drained and switched off, and the cluster hung.

**The cause.** The coordinator counted the voters' agents, and took each for a member.

**The fix.** For as long as it drains, a voter asks every member for a read that needs a quorum. It is released only while most have just answered, and refused once too many have failed for 10 s. See [what is wanted](../what-is-wanted.md).

**The test.** `a_drain_counts_the_members_that_serve_and_not_their_agents` in `crates/cli/tests/cluster/drains.rs`, with a frozen member.

**The cost.** A voter's drain takes up to 2 s longer if some member is silent, and waits for one that is starting.
