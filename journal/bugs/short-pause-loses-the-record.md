# A pause of two seconds could lose the record

**How it showed.** While one of three hosts had no member, as after a restart, a pause of another made the third give up its own.

**The cause.** A member waited 2 s, whether the other hosts had said that they had no member or had only been silent.

**The fix.** It waits 20 s if the silent hosts could still make a quorum. A host that refuses connections is not silent, since a member dies with its
agent. No wait can cover every pause: a paused machine looks like a dead one, and the cluster promises to carry on without a dead one.

**The tests.** `the_record_outlasts_a_short_pause_while_a_host_lacks_its_member` and `nobody_waits_for_a_host_that_refuses_connections`,
in `crates/cluster/register/tests/simulated/main.rs`.

**The cost.** If one of three machines is switched off and another restarts, the cluster answers 18 s later than it did.

**Tried against it.** With real agents the record outlasted a pause of 10 s during another host's restart. One of 35 s still loses it, which is a known issue.
