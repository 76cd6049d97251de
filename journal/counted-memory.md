# Counting memory, and waiting for no horizon

## The problem

Independent testing found workers at 8 to 16 times their budgets, and drains that never ended. There were two causes.
The kernel guessed what queues and faults took, and weighed them only now and then. And the coordinator waited for GVT to reach the
furthest worker before it moved tiles or ended an epoch, and measured nothing meanwhile.

## The rules

1. **Memory is counted where it changes.** An LP's queues can be changed only through `model/src/queues.rs`, which keeps each tile's sums.
   That replaced three guesses: a count of changes, room of 1.5 times the length, and an item for each place in the journal.
2. **A state cannot outrun its measurement.** Past 80% of the budget, a worker stops after each further tenth until it has been measured.
   It does not stop for good, since only the balancer knows whether there is room elsewhere.
3. **A wait that only saves work has a limit in real time:** half a second before a large move, and two seconds before an epoch's last cut.
   Measurements wait for moves for a second at most.

## Options

- **Waiting for the latest executed event, and not for the horizon,** was the first suggestion. It was not built. In the reproducer the idle workers
  really have run their few events to the end, so the wait would be as long. A limit on the step would fail likewise, with the window's 128 steps, and would slow quiet hours.
- **Doubling queues, and reporting their true room,** would have stopped runs that the old guess let through: 600 items would count as 1,024. So queues grow by a quarter.
  A least growth of 32 bytes put 12 million queues of one `u32` at 87% of 2 GiB, and 16 bytes put them at 78%.
- **Leaving all work at GVT out of the state,** as a cut does, let the test's heap reach 1.68 times its budget before 80% was reported. Now only work past GVT is left out, and it stays under 1.5.
- **Moves that wait while GVT stands** protect an event that chases its tile. Only churn needs that. A plan for load needs GVT to have moved since the last, and plans for memory come to rest.

## What is left

The history that a tick made before it was found heavy stays until the tick ends, on top of the state. The program's own pages are not counted.
