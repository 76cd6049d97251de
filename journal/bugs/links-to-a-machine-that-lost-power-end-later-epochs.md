# Links to a machine that lost its power ended epoch after epoch, once it was back

**Who found it.** A night with 600 agents on a hundred machines, under faults.

**How it showed.** After one machine came back from a loss of power, epochs ended for 70 s, each because some link to it broke.

**The cause.** A machine without power closes no connection. With 132 agents, 129 still had links to one that had come back, and it knew of 15. Each learnt of that only when it wrote, and
`LinkBroken` named no process, so the epoch of the new process was ended. Up to 128 hosts a starting agent dials all the others, which hid this.

**The fix.** An epoch uses links only to the processes that it enrolled. `Begin` names each member's incarnation, and links to any other are retired before anything more is sent. The end of such a link is no trouble for that epoch.

A review of that change found a second way. A dial that began while the machine was off could fail after its new process had been named, and took the new epoch's messages with it. Such a dial is now made again, once for each new process.

**The tests.** `what_follows_the_naming_of_a_new_process_reaches_that_one` and `a_dial_that_began_before_the_machine_was_back_loses_nothing` in `crates/cluster/node/src/agent/links/tests.rs` each failed with its part of the fix taken out.
`only_a_link_to_one_of_its_own_processes_ends_an_epoch` is in `crates/engine/agent/src/member.rs`. The simulator has no links that stay half open.

**The cost.** `Begin` has eight more bytes for each member. A machine that cannot be dialled just as an epoch begins may be found one dial later, which is up to 3 s.
