# A burst of strangers made etcd deaf for good

**How it showed.** After idle connections to port 7402 had used up a member's files, it accepted no peer again. The next short outage
then ended the cluster.

**The cause.** etcd listened there itself, with no limit on strangers, and its accept loop ends at the first error.

**The fix.** A member listens only on sockets in its private folder. Its supervisor holds port 7402, behind the same gate as port 7401:
256 strangers, 2 s and 32 KiB each. It hangs up after 5 s of silence between two members, since one that joins would otherwise wait for ever
on one that hangs.

**The test.** `strangers_never_reach_etcd_and_cannot_stay_on_its_port_by_dripping`, in `crates/cli/tests/cluster/intruders.rs`.

**The cost.** Traffic between members passes through a thread of the agent, so a member is out of reach while its agent alone is paused.
Every listed host now listens on port 7402.

**Tried against it.** Each of three agents was restarted in turn while strangers came to all four of their ports, and one while 30,000 a second came to each port 7402.
Each time it had a member again and the run went on, during the flood.
