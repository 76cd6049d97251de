# One bad run stopped a healthy one

**How it showed.** The workers of a study died as they loaded. Healthy machines were called sick, and another user's run was restarted until
it stopped.

**The cause.** A worker's death counted against its machine, for every run, and any run's checkpoint cleared the evidence that the fault was
a model's.

**The fix.** A death makes the machine test itself. If it passes, the death is [held against it only in that
run](workers-that-die-slowly-are-never-left-out.md).

**The tests.** `a_run_whose_workers_keep_dying_does_not_make_a_machine_sick_for_the_others` in `crates/engine/agent/src/health.rs`.

**The cost.** None.

**Tried against it.** It was read, and simulated plans mixed other runs with machines that kill workers. What those found is [a fault of
shunning](workers-that-die-slowly-are-never-left-out.md).
