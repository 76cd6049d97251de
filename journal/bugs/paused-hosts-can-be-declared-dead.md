# Hosts whose agents were only paused could be declared dead

**Who found it.** A review of the cases that no design can mend.

**How it showed.** Such hosts answer nothing, so a declaration was taken, and a new etcd formed. Their members were alive, and had a quorum again when they woke.

**The cause.** Only an answer counted as a sign of life.

**The fix.** A declaration that would form a new etcd is refused while a named voter's port takes a connection and keeps it open. A machine that is cut off from the network still cannot be told from one that is off.

**The test.** `test_hosts_that_are_only_paused_cannot_be_retired` in `testing/operations/test_etcd.py`.

**The cost.** Such a declaration takes up to a second longer. A hung agent must be killed first.
