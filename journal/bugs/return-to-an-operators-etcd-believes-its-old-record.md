# A cluster that returned to an operator's etcd believed its old record

**Who found it.** Independent testing of the operator's tools.

**How it showed.** After a spell on the agents' own etcd, a finished run was running again, another got 404, and a deleted one was listed.

**The cause.** The old record bore the cluster's id. Its entries reached the disks, and so barred their relabelling.

**The fix.** An agent whose disk may yet be relabelled neither answers from a record nor builds on it, unless it has heard that record's coordinator. Before the first disk is relabelled, such a record is emptied.

**The test.** `a_record_that_was_left_in_an_operators_etcd_is_not_believed_on_the_return` in `crates/cli/tests/cluster/changed_hosts.rs`.

**The cost.** A relabelling waits for the operator's etcd, and may cause one more election.

**Since then.** The record names its [generation](../generations.md), which also says why a machine that sat out the whole spell cannot know better while it is alone.
