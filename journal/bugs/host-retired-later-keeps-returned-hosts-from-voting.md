# A host that was retired later kept the returned ones from voting

**Who found it.** Independent testing of the fixes to hosts and etcd.

**How it showed.** Three hosts of five returned, and etcd kept one member, since a fourth had been retired while etcd answered.

**The cause.** An exchange waited for every host that the voter set did not have as dead.

**The fix.** One that only adds voters needs just the present voters and the hosts that answer. The others have agreed already that they are no voters.

**The test.** `a_host_that_is_no_voter_keeps_no_other_from_its_vote_by_being_off` in `crates/cluster/register/tests/simulated`.

**The cost.** None.
