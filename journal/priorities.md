# How does an urgent run get the machines, with nobody's work lost?

## The problem

The queue served each class in order. On 20 agents a night behind a ranking of its own class got 3 machines for its whole length, and took 66 s where it needed 15.

## The options

| option | why, or why not |
|---|---|
| Only put it first in the queue | It would still wait for a stretch to end, which takes minutes, and then get an allotment |
| Lower the others' share of the cores with `nice` | Not built. An agent without privileges cannot raise it again, and memory and the network are not shared out |
| Pause every other run in place | Not built. A running run has relays, timeouts and measurements of its machines, all of which a pause spoils. Its memory would stay taken, and its other machines idle |
| End every other run at once | It loses up to a checkpoint's interval, and a stretch loses all its work |
| **End running runs at a checkpoint, and pause those with nothing to save** | Chosen. The first is what a drain does already. The second needs no message |

## The design

- The priority is a setting, so it is in the manifests and in the catalog's commands, and no format has changed. A chain passes its settings to all its runs.
- A class is now a priority and a size. So limits and allotments needed no new rule, and a lone urgent run takes every machine because a lone run always did.
- A run is offered only the machines that no higher one has. One that shares a machine with a higher one gives way. Both are worked out afresh at each review, so a new coordinator is told nothing.
- The urgent run starts at once, beside those that are winding down, unless their memory is in its way.
- **Pausing is the agent's own decision.** It knows the priority of each epoch that it works for. It stops a run's only worker with SIGSTOP while that is building its tiles, and tells the coordinator each second that this is no stall.
  A worker that is making the graph for the machine's shelf is left to finish that, or an urgent study would wait for it for ever.
- For memory, runs that are not yet placed go first. They count against every machine, and a ranking nearly always has some, so otherwise they would have cost every stretch its work.
- Machines stay reserved for two seconds after a run ends. That is meant for the gaps of an urgent study, and its gain was not measured.

## What was measured

`benchmarks/cluster/urgent.py`, once each, with a debug build. All the agents shared three cores of a busy computer, so a run on three machines was about as fast as one on twenty. The number of machines says more than the time.

| 20 agents | started after | machines | had them to itself after | ended after |
|---|---|---|---|---|
| Alone | 0.5 s | 20 | 0.5 s | 20.7 s |
| Behind twelve runs of its class | 19.7 s | 3 | 19.7 s | 40.3 s |
| The same, urgent | 0.9 s | 20 | 2.3 s | 21.0 s |

The twelve had the same digests either way. On 8 agents, in the midst of a real ranking of a city of 10,000 intersections, the urgent run had all 8 machines to itself after 0.4 s, with 8 stretches paused, and took 12.4 s where it took 10.1 s alone.
The stretches went on afterwards, but the ranking was cut off by a time limit, so its digest was not compared.

## What the simulator checks

From seed 4,000,000,000,001 the watched run is urgent or low, among others that are normal. `world/priorities.rs` goes by the wire, and demands that two runs of different priorities share no machine for 5 s in a calm cluster,
that an urgent run is not queued for 8 s, that a run goes on from the GVT at which it gave way, and that a worker is paused only beside a higher run.
The first 500 such seeds pass, and in 52 of them a run gave way and went on. No planted bug has yet shown that this checker can fail.

## What is not known

- It has not run on real machines. The urgent run shares the cores for as long as a large run takes to save its last checkpoint.
- A paused stretch is meant to outlast a change of coordinator, as any that is loading does. No test demands that.
- A run that starts on the machines which an urgent one has left over keeps that allotment to its end.
