# Adding hosts, one restart at a time, took etcd down

**Who found it.** Independent testing of the fixes to hosts and etcd.

**How it showed.** With three voters left of six hosts, two hosts were added in a rolling restart. etcd lost its members one by one, and then its record. It came with [handovers](../handover.md).

**The cause.** The first host with the new list proposed more voters, which hosts with the old list could not take.

**The fix.** A report says which list its host has, and voters are exchanged only among hosts with one list.

**The test.** `hosts_that_are_added_one_restart_at_a_time_get_their_votes_and_the_record_is_kept` in `crates/cluster/register/tests/simulated`.

**The cost.** None.
