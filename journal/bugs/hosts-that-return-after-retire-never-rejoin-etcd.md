# Retired hosts that came back never ran etcd again

**Who found it.** Independent checking of clients' records against the promises.

**How it showed.** Two of three hosts were retired, and returned. All three were shown as well, but the loss of the first stopped the cluster.

**The cause.** The voters were exchanged only for zones or a missing binary, and never for their number.

**The fix.** More voters are better voters, and they are [changed in place](../handover.md), so the record is kept.

**The test.** `test_retired_hosts_get_their_votes_back_and_the_record_is_kept` in `testing/operations/test_etcd.py`. The supervisors' simulation demands the full number after every return.

**The cost.** See that entry.
