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

## The cost, and the failures under load

`89ee55f7` and `00c73d80` were run in turn, three times each, with 30 workers on 32 idle virtual cores, by `benchmarks/balancing/compare.py`. Every run had the sequential digests.

| case and way | seconds before | seconds after | undone by the median worker, after | by the worst |
|---|---|---|---|---|
| `morning`, the main job | 21.75, 21.64, 21.33 | 22.17, 21.65, 21.81 | 1% | 1% |
| `rollback`, `loose-none` | 5.82, 5.94, 5.86 | 5.82, 5.82, 5.89 | 64 to 65% | 67% |
| `rollback`, `loose-cpu-time` | 5.89, 5.86, 5.83 | 5.83, 5.85, 5.92 | 64% | 67 to 68% |
| `rollback`, `loose-default` | 2.38, 2.35, 2.22 | 2.20, 2.37, 2.28 | 10 to 11% | 31 to 36% |
| `migration --peak`, `churn` | 8.00, 7.11, 7.00 | 7.26, 7.16, 7.23 | 1% | 1 to 2% |

The main job's median is 0.8% slower, and it moves 4,096 to 6,912 LPs where it moved 2,048 to 4,608. The worst worker fell a little short of the 70% that `rollback` aims at.
The second around the worst move of 5% of the LPs kept 55 to 69% of the rate, and 52 to 95% before, so both miss the target of 70% at times.
Workers that race ahead are held to their budgets on real processes by `crates/cli/tests/end_to_end/pacing.rs`.

## What is left

The history that a tick made before it was found heavy stays until the tick ends, on top of the state. The program's own pages are not counted.
Four million events for one LP in one tick take about 20 s on two workers, and under 2 s sequentially. Tiles are still dealt on the agent's thread.
