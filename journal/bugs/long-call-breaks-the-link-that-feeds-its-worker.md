# A long call broke the link that fed its worker

**Who found it.** Independent testing of the core, with models of its own.

**How it showed.** One handler rightly took 20 s, while another machine sent its worker tens of megabytes. Every epoch ended after 10 s with "the channel to A broke", until the run was stopped.

**The cause.** A relay stops reading once 16 MiB wait for its workers, so the sender met a full window. Linux applies `TCP_USER_TIMEOUT` to a full window too, even while every probe of it is answered.

**The fix.** A relay's connections have no such timeout. Twice a second the relay asks the system whether its peer owes an answer to data or to probes, and breaks a connection whose peer has owed one for 5 s.

Credits between relays would keep the window open, but need a change of protocol and memory for each link. A spool needs a disk with room.

**The tests.** `it_may_go_unread_for_longer_than_a_silent_peer_is_borne` and `a_peer_whose_system_answers_nothing_is_reported` in `crates/cluster/node/src/transport/peer_sockets/tests.rs`.

**The cost.** Two system calls a second for each connection. A dead link is found up to a second later.
