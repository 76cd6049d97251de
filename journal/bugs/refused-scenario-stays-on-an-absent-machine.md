# A refused submission's scenario stayed on a machine that was down

**How it showed.** A machine saved a scenario, and was killed before [the order to remove it](refused-submission-leaves-files.md) came. No run had that id, so `delete` could not free it.

**The cause.** The order was given once.

**The fix.** As it starts, and every ten seconds, an agent looks for scenarios with no manifest beside them. If it finds one it reads the record, and removes it if the list of runs is complete
and has neither the run nor an attempt at it. A record that is older than the agent's last epoch does not count, since the submission may have been repeated.

**The tests.** `a_machine_that_was_down_for_a_refusal_removes_the_scenario_when_it_is_back` in `crates/cli/tests/cluster/disks.rs`, and
`a_leftover_scenario_is_removed_only_if_no_run_can_need_it` in `crates/engine/agent/src/silence_tests.rs`.

With three real agents, one was also killed as soon as it had the scenario. It kept that before the fix, and removed it after.

**The cost.** One more listing of each disk or store every ten seconds.

**Tried against it.** A stopped run's only copy of its scenario was left on a disk with nothing else of the run, whose agent was alone for 11 s before the others came. It was kept, and copied again.
