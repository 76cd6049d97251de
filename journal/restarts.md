# Restarts and drains

## The problem

A machine that was lost during the main job cost 2.9 s. An earlier trace had put 1.05 s of that down to loading, so the plan was a warm restart.
Survivors would keep their model, links and last cut, and the coordinator would skip the inventories and probes.

The question for a cluster was whether that trace still held, now that worker processes are reused. No single machine shows the barriers of a hundred.

## Where the time goes

These are four losses in the main job, on 100 machines of two cores, with a build that had debug assertions. A calm night took 10.6 s. One with a
frozen machine took 14.6 s, and one with three killed agents 19.4 s. `TIDEWARP_LOG=debug` logs each step.

| step | seconds | what a warm restart could save |
|---|---|---|
| From the fault until the next epoch begins | 0.35 to 0.51 | 0.06: the claim, inventories, probes and manifests take 0.08 in all |
| From then until the last worker is ready | 0.13 to 0.15 | 0.05: the same takes 0.10 at the start of a run, with nothing to fetch |
| Work since the last published cut | 0.85 to 1.4 | Nothing. It is half an interval, and the 0.6 s that a checkpoint takes |
| A slow first second, and uneven shares after it | The rest, about 1 | The window, which each epoch learnt anew |

The barrier waits for the machines that fetch the lost tiles, so it gains nothing if the others load sooner. That holds for large states too: with 16M LPs,
the last machine has its tiles after 0.6 s, and decodes them in 0.4 s more.

So **the warm restart was not built**. It would have saved a tenth of a second. For that, workers would hold two more copies of their state,
links would have to find the next whole frame, and there would be a second way to choose a checkpoint. Frames do bear their epoch now,
but only as a check.

## What was done instead

- **A refused connection ends the wait.** An epoch ended at once when an agent was killed, but the next one then waited 0.4 s for the dead machine to enrol.
  Only the first refusal after a link has broken counts, so a firewall that rejects cannot make a machine flap.
- **The window and the lead are carried over,** as the step already was.
- **Tiles go before copies.** The lost machine's partner was told to send two whole pieces just before anyone asked it for tiles, on the same lane. Its copies now wait for
  those, for a second at most. The first version held back the scenario too, and with no limit. A newcomer kept its tiles until it had the scenario, and the simulator found the deadlock.
- **Steps are short against the interval between cuts:** see [churn](churn.md).

Together with the balancer's new rule for dealing afresh, ten losses then cost [1.6 s each on the mean](../docs/evidence/performance.md#failures), on other machines than the trace's.
The old build was not run beside it. The next epoch began 0.16 to 0.27 s after a night's first kill, but 0.33 to 0.46 s after later ones.
Three of those later epochs left out at least two to six healthy machines. The cause has not been found.

## Drains

Switching off six machines of nine, 3 s apart, left 70 of 150 finished runs out of reach.

A drain could have been an entry in the catalog. As a fact in the heartbeat it needs no storage, a new coordinator learns it in 0.25 s, and it ends with the process,
so a machine that is rented again under the same address is not born drained. The price is that only a machine which answers can be drained.

A join used to cut at once, and lose what was done while the cut was saved. Now the poll names a time, one step past the furthest worker, at which all stop.
That takes no longer, and leaves the cores to the saving. With ten of 100 machines drained at the peak, the cut was published 0.66 s after the request,
and the last worker was ready 0.52 s later, with nearly all tiles dealt afresh. The run executed 1.053 events for each that it committed, against 1.051 when calm.
The command returned only after 9.6 s, since three finished runs were copied at the rate meant for a machine that has work.

The first version let a draining coordinator step down whenever it had no epoch. When all agents got SIGTERM together, they passed the office round until
their deadlines. It now needs a successor that is not draining.

## Rows in the audit

The plan was a count in each tile's saved sums, which would have changed the saved state and each entry of the history. One counter for each worker is enough:
the bytes emitted, less those revoked, less those that its tiles still hold after the cut. Rows move with their tiles, so only the sum over all workers means anything, and no
tile is in transit at a cut. The coordinator sets that against what the parts and tails have gained.
