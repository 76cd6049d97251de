# The simulator waited for a half-saved run that no listed host could take

**How it showed.** In seeds 84027810 and 86011339 every listed host was destroyed while a submission was half saved on guests. The checker waited for the run to be
listed, and called the cluster stuck.

**The cause.** The checker was wrong. While every listed host is down, the others [take no new run](../../docs/reference/guarantees.md#when-etcd-is-lost), and the
coordinator logged that and what to do. It cannot tell destroyed hosts from hosts that are off, and those would deny the run after a loss of etcd.

**The fix.** The simulator's operator already brought a host back, as the message advises, for its own submission and for a deletion. It now does so for a half-saved run
too, if the message has been logged. The run must then be listed, as before.

**The tests.** The kept cases `half-saved-run-outlives-every-host` and `half-saved-run-loses-every-host-at-once`.

**The cost.** None. The system has not changed.

**Tried against it.** Its kept cases held in [variants with more faults](name-of-a-filed-tombstone-stays.md).
