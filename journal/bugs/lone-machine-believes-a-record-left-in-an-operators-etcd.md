# A lone machine believed a record that was left in an operator's etcd

**Who found it.** Independent testing of the operator's tools.

**How it showed.** A machine was off while its cluster used an etcd of its own. It then started alone with the operator's, and gave 404 for a run that had finished meanwhile.

**The cause.** Its disk and the old record agreed, and that was taken for proof that the record was the present one.

**The fix.** Until half of the first hosts have [vouched for its generation](../generations.md#a-record-that-nobody-vouches-for), an agent denies no run. Until one has, it calls no list complete, and names no GVT of an earlier run that is unfinished.

**The test.** `a_machine_that_starts_alone_does_not_vouch_for_a_record_in_an_operators_etcd` in `crates/cli/tests/cluster/changed_hosts.rs`.

**The cost.** The same holds after a plain power cut from which fewer than half of the first hosts return, until more do or the rest are declared dead.
