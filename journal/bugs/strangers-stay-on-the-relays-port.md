# Strangers on the relay's port had no time limit

This was found by reading. The relay limited the number of its strangers and their bytes, but one that said nothing stayed until the epoch ended.

It now has the same ten seconds as on the agent's port. The test is `a_stranger_has_a_deadline_and_a_peer_has_none`. A relay that is paused for that
long in the middle of a handshake dials again.

**Tried against it.** An agent was restarted while 30,000 to 50,000 strangers a second came to relays' ports. In one of two tries a channel broke as an epoch began, and the next epoch
held. The run went on in both.
