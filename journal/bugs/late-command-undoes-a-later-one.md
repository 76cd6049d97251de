# A command that was held up undid a later one

**How it showed.** An agent that had been cut off passed on an old `resume` after a later `cancel` had been acknowledged, and the run went
again.

**The cause.** Commands are repeated and passed on, and nothing told a copy from a new one.

**The fix.** A client first asks which [cancels](resumption-undoes-a-later-cancel.md) a run has had, and quotes that with every try. A
resumption is refused if there has been another since. A cancel is then taken for a repeat, and refused if the run has been resumed. For a
client that quotes nothing, the first agent looks it up once, as the request arrives.

**The tests.** `a_command_that_is_held_up_undoes_no_later_one` in `crates/cli/tests/cluster/failures.rs`, and
`testing/simulator/tests/sim/orders.rs`. One seed in twelve now draws a late command.

**The cost.** One more round trip for a cancel or a resumption, and two more requests in the API. A request that quotes nothing gets 503 at
once if etcd cannot be read, and can still be late if it waited unread at a paused agent, since nothing else dates it.

**Tried against it.** With real processes, a cancel and a resumption that quoted nothing waited at a paused agent. Both were dropped if
their client had hung up. A resumption whose client still waited was obeyed after a later cancel. A late copy of a resumption also still
undoes the settings of a later resumption, if there was no cancel between them. Cancels, Ctrl-C and resumptions of a local run held, with
its register removed on the way.
