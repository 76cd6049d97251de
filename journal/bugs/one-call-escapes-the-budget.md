# What one call made escaped the memory budget

**How it showed.** One event that wrote to a cell three million times took a worker with 32 MiB to 72. Ten million rows from `close` took two workers with
64 MiB to 191. Three thousand events of one tick, with a thousand rows each, took one with 32 MiB to 186.

**The cause.** A worker looked at its memory only between calls of the model. It closed all its LPs in one cut, and held their rows until it had done. And
work at GVT was always allowed, though none of it can be freed until the whole tick is done.

**The fix.** A call is weighed each time that it has made 16 KiB (`model/src/large_call.rs`).

- Only the first save of each cell is kept, so writes take no more than the cells do.
- LPs are closed where they lie, in the order of their numbers, and their rows go to the agent a megabyte at a time, even from within one call.
- A call whose messages, rows and changes would alone take the worker past 1.25 of its budget is broken off, and what it made is freed. That is a fault
  like a panic: it stops the run, with the figures, only if the event commits. Only the call's own steps decide it, so running it again to undo it gives the same.
- If the events at GVT itself make that much and there are more of them, the run stops for want of room, with the figures. They are certain to commit.

`resume` with more `--memory` carries on from either stop.

**The tests.** In `testing/simulator/tests/limits`, `what_one_event_makes_is_kept_to_the_budget`, `the_rows_of_closing_leave_in_portions`,
`an_event_that_cannot_fit_stops_nothing_if_it_is_undone`, and two of the stops. With the fix undone they peak at 64 to 256 MiB.
`rows_that_leave_a_worker_while_it_closes_are_saved_in_order` takes the portions through agents, with and without a crash.

**The cost.** Each message, row and change now costs a subtraction and a branch. Three rough pairs of runs of a small city took 2 to 9% more processor time, with other changes among them.
A run that used to finish by taking far more than its budgets now stops, and
asks for more. That may be a large study, since all its trips are replanned in one tick. A sequential run, and one with `--pacing off`, has no such limit.

**Since then.** Those two stops broke a promise, and a call that just fitted could still take a full worker to twice its budget.
[Both are mended](heavy-tick-stops-a-run.md), and the tests of the stops were replaced.

**Tried against it.** Real workers ran a model whose events mix rows, messages, queues and cells in bursts of up to 20,000 steps, also with tiles moving every 20 ms.
Events of six million steps, which happen only on a wrong guess, stopped nothing at 16 MiB. One of four million that commits stopped the run with its figures, and `resume` with
256 MiB finished it. Those two took a worker of a debug build to 26 MiB. While six LPs closed with 15 million rows, a worker was killed, an agent killed, an agent paused for 4 s, and the command interrupted and resumed.
No worker with 16 MiB then passed 19. A run that ends at its start was tried too. All ended with the sequential digest. The stop for the events of one tick was only read.
