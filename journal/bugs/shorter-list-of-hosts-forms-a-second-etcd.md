# A shorter list of hosts formed a second etcd

**Who found it.** A reading of the code, as a lead.

**How it showed.** In the supervisors' simulation only. The last of seven hosts had become a voter. It was taken off the list while the agents were restarted in turn, and the first three founded an etcd beside the one that still served.

**The cause.** A voter is a position in the list. A set of voters that did not fit the list was passed over, from the disk and from other hosts alike.

**The fix.** A host starts no member while it hears of a later set that does not fit. So the new etcd forms once all have the shorter list.

**The test.** `hosts_whose_list_has_lost_a_voter_form_no_second_etcd` in `crates/cluster/register/tests/simulated/main.rs`.

**The cost.** The record is lost, as it was before. An edit after the fifth host can still give two machines one position. By reading, that needs a partition during the restarts to split etcd.
