# An edit after the fifth host split etcd

**Who found it.** A reading of the code, and then independent testing of the operator's tools.

**How it showed.** The seventh of eight hosts was the only voter. The sixth was taken off the list, and the eighth was restarted. It formed a second etcd.

**The cause.** A voter was a position in the list, and the eighth host now had the voter's.

**The fix.** Whatever leaves a supervisor names the hosts after the fifth by a hash of their addresses: its reports, its file, its members' names and its claims. Each supervisor turns those into its own positions. The first five keep their positions as names, since they cannot change.

**The test.** `test_a_voter_is_the_same_host_after_an_edit_of_the_list` in `testing/operations/test_etcd.py`. Unit tests in the driver's `hosts.rs` and `event_loop.rs` cover other edits, and the earlier file.

**The cost.** The file `etcd/council` has a new version, which release 0.7 refuses. A disk's earlier file is read by the list that its agent is first started with.
