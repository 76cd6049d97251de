# On a busy machine, a reader silenced its agent

**How it showed.** Tests that allow no new epoch failed now and then on an overloaded machine, because an agent "fell silent" for over 0.4 s.
Each of them has a client that follows the run's rows.

**The cause.** The threads that serve readers ran at `nice` 12, or 19 if one of them had started another, and share the allocator's locks with the state machine's thread. Beside a few
busy processes, such a thread is set aside for most of a second, wherever it happens to be. If it held a lock, the heartbeats waited too.
We looked at agents' main threads every 10 ms. In every stall of over 250 ms the thread was waiting for the allocator, while only such a thread
could run. It was never found waiting for the disk or the log, not even beside a process that wrote and synced 200 MB files.

**The fix.** Those threads now have the workers' priority. They give way by sleeping between pieces of work, where they hold no lock,
for eight times as long as they had to wait for a core.

| three agents, six readers and twelve spinning threads on four cores, twice for 40 s | before | after |
|---|---|---|
| Stalls of over 150 ms | 19 | 0 |
| The longest | 1.4 s | |
| Machines taken for lost, and coordinators replaced | 2 and 2 | none |

Two smaller changes went with it.

- A trial worker was started from the state machine's thread, which then waited until the child had had a core. Another thread now starts it.
- A host can also pause a whole virtual machine, which no priority prevents. If the run needs every machine that there is, ending its epoch at 0.4 s gained
  nothing: the next one found too few machines, and the third began a second later. The machine is still taken for lost at 0.4 s, but such a run keeps its
  epoch until the silence has lasted 1.5 s. A restart or a broken link still ends it at once, and a coordinator that pauses is still replaced.
  With a follower paused for 0.7 s, `garbage_and_silence_on_every_port_cost_the_run_nothing` failed three times in three, and now passes as often. A pause of all the machines at once
  cost nothing, before or after.

**The tests.** `no_reader_is_served_by_a_thread_that_a_busy_machine_starves` in `crates/cli/tests/cluster/greed.rs`, which checks the priorities and not the
stall itself, and `a_short_pause_of_a_machine_that_the_run_needs_ends_no_epoch` in `testing/simulator/tests/sim/costs.rs`. The tests that had failed are unchanged.

**The cost.** A run that needs every machine, and really loses one, says so 1.1 s later. With eighteen readers and no spinning threads, the run went 0, 1 and 12% slower than before,
in three pairs of 15 s on a shared machine. What readers cost the main job was not measured again.

**Tried against it.** Twelve readers streamed a finished run from one of three agents, beside a run that kept their three cores busy. In two pairs of tries that run kept 55% and 61% of its pace, and 66% and 50% at `04323e0`.
No reader waited over 1.3 s, and no epoch ended. Pauses were tried only in [variants of kept cases](run-on-few-machines-tries-every-relay.md).
