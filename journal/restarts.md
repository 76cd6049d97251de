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

Together with the balancer's new rule for dealing afresh, ten losses then cost [1.6 s each on the mean](earlier-timings.md#losses-on-100-machines), on other machines than the trace's.
The old build was not run beside it. The next epoch began 0.16 to 0.27 s after a night's first kill, but 0.33 to 0.46 s after later ones.
Three of those later epochs left out at least two to six healthy machines. The cause was [probation](churn.md#healthy-machines-left-out).

## A second trace

The question was what is left of a loss, in many nights on one cluster that keeps its finished runs. Each night's GVT was set against the calm nights' at the same
virtual time, which shows where the lag is gained. These are 23 nights on 100 machines, all with the pinned digests. Calm ones took 10.5 to 10.7 s, and none stalled.

| step | seconds |
|---|---|
| To notice a killed agent, or a frozen machine | 0.03 to 0.06, or 0.42 to 0.44 |
| The claim, inventories and probes | 0.09 to 0.23 |
| Loading, mostly with all tiles dealt afresh | 0.13 to 0.34 |
| Work since the last published cut | 0.4 to 1.6. A cut took about 0.5 to publish |
| The second in which the finished runs' repairs began | Up to 0.8, and more as the runs piled up |

| nights, in turn | calm | a kill | a pause | a kill | kills every 4 s |
|---|---|---|---|---|---|
| As it was, with 2 to 6 runs kept | 10.7 | 10.8 | 11.5 | 11.9 | 14.4 |
| Nearly always dealing afresh | 10.7 | 12.0 | 14.3 | 15.1 | 19.5 |
| A checkpoint every 0.5 s | 11.0 | 13.0 | 16.6 | 14.1 | 18.4 |
| As it was, with 17 to 21 runs kept | 10.5 | 14.5 | 14.1 | 12.2 | 15.4 |

The rows differ less by their settings than by the repairs and by chance, so neither setting was taken. In both of the middle pauses the coordinator's own machine stalled for over a second,
just after a repair had enrolled every machine, and was replaced. Why it stalled was not found.

What changed, none of it timed alone:

- **One read for all who wait.** After a fresh deal each holder read and hashed its whole piece once for each of 100 machines. Such a load had taken 0.52 s. This was already in the build above.
- **Repairs begin further apart beside a run,** by the number of their machines, and read one piece at a time. Their bytes were limited before, but not their syncs, probes or first four reads.
  A machine that is back in two seconds now costs two or three repairs, and not one for each run.
- **Fewer probes.** Every enrolment had all pairs ping each other. After one plain loss, and in a first repair, each machine now pings eight.
- **Up to two cuts a second while a run keeps failing.** A cut takes a worker 13 ms, so the floor of a second had overruled Young's rule. In a calm run that many cost 3%, so there the floor stays.

**The outcome.** Sixteen losses then cost [1.6 s each](../docs/evidence/performance.md#failures), as before, though a calm night had fallen from 12.6 s to 9.9 on other machines. So these changes gained nothing that
shows against the nights' own spread. The coordinator was never replaced in those 17 nights. One recovery of the sixteen lacked a second machine, for a reason that was not logged.
`ca1633c` took 16.6, 15.0, 14.6 and 12.5 s for a calm night on 99 of the same machines.

Not built: logging the events that cross machines, so that only the lost tiles go back. Nothing else can remove the lost work, but every calm run would pay for the log.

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
