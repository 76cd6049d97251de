# An abandoned interim bars the cluster from its etcd

**Who found it.** Independent testing of the operator's tools found it.

**How it shows.** With an operator's etcd, the hosts A, B and C become A, B and D. D never comes, and a run is submitted. They then become A, C and E, and every request gets 503.

**The cause.** The interim has replaced the record, and only a list with enough of the interim's hosts may take it back.

**Why no fix was built.** B and D are most of the interim's hosts, so it could be going on. To prove otherwise, its folder must note which cluster it stands in for, which changes a format.

**The fix.** [The command line gives the id](../cluster-id.md), so there is no interim.

**The test.** `test_an_operators_etcd_passes_from_hosts_that_await_one_to_any_others`.
