# A slow run was stopped beside one that ends coordinators

What this entry leaves open [has been mended since](harmless-run-is-stopped-for-a-deadly-one.md).

**How it showed.** In the simulator, with tasks that take a second and no other fault, a harmless run beside one that ends its coordinator was stopped in five
seeds of six. It said that it had lost coordinators, lost nothing, and `resume` finished it.

**The cause.** A lost coordinator counts against every run that it had taken up, until the run saves a checkpoint. Suspects take turns so that they can, but
[a turn ends after 6 s](healthy-run-waits-for-another-runs-pieces.md). A run that needed longer then had the deadly one beside it again.

**The fix.** A run that one more loss would stop, and that has outlasted its turn, is not blamed for what happens in the next run's turn.
A last turn of 60 s was tried first. In the kept case `allotment-has-a-filtered-relay`, a run with troubles of its own then stalled a healthy one.

**The test.** `a_slow_run_is_not_stopped_beside_one_that_ends_coordinators` in `testing/simulator/tests/sim/blame.rs`, and `a_run_that_outlasts_its_last_turn_is_not_blamed_for_the_next_one` in `crates/engine/coordinator/src/attempts/tests.rs`.

**The cost.** A run that takes over 6 s to end its coordinator can cost a fifth, if another suspect has begun meanwhile.

**What is open.** That other run is then blamed, if it has saved nothing either. The record is the same whether the first run was slow to kill or the second was quick, and only
a turn without an end would tell, which stalls the rest. `a_run_is_not_blamed_for_one_that_is_slow_to_end_its_coordinator` is expected to fail.

**Tried against it.** 262 variants of kept cases of relays, pauses and a failing register had up to three more faults, among them filtered relays, pauses, deadly runs and a failing register. All kept the promises, at `0fa4726`. None had a slow suspect on purpose.
