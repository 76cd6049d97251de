# Without a majority of etcd, some answers did not name the hosts that were needed

**Who found it.** Independent checking of clients' records against the promises.

**How it showed.** Two of three hosts were off, and one had been the coordinator. `tidewarp cluster` blamed only that one.

**The cause.** An agent goes on naming its last coordinator while it cannot read the record, and the failure to reach that was not explained.

**The fix.** It has the same explanation as every other such 503.

**The test.** `test_every_answer_names_the_hosts_that_etcd_needs` in `testing/operations/test_etcd.py`.

**The cost.** The explanation is also given in the moment before a lost coordinator is replaced.
