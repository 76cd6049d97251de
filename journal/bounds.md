# Bounds

## The problem

At 49da2ab a small request could take a whole cluster down.

| request | what happened |
|---|---|
| A scenario of 200 KB with 100,000 workers | Every agent crashed in turn, as each new coordinator took the run up |
| A city of a billion intersections | The workers ran out of memory |
| A model that panics in `from_scenario` | The agent ended |
| Four bodies of 1,000 MiB | The agent was killed |
| 500 readers that stopped reading | The agent grew to 2.4 GiB |

## Runs that cannot fit

Heartbeats now say how much memory a machine has. A run is refused if a machine could not hold its workers' processes, their
tables of tiles and the bare state of their LPs. That is a lower bound on purpose, since a wrong refusal has no remedy. We thought of
building a few tiles and scaling up their size. But a city's centre is unlike its edge, and the tiles of a study read earlier runs,
which an agent cannot do.

The coordinator also refuses a model with more tiles than its own budget allows, before it asks for their geometry. The billion
intersections are refused in about a second: 15.6 million tiles would need 3,816 MiB.

The first test of that took 21 GiB, and not in an agent. The client had begun to plan its report while it submitted the run. For a
model of over 50 million LPs it now waits for the end.

## Runs that end coordinators

A panic in a model is caught, but an abort or the kernel's killer cannot be. Building the model in a child process would contain
those, at the cost of a process for every run, and would not help with a run that exhausts the machine later. So the record notes
each coordinator that takes up a run, before the model is built, until the run saves a checkpoint. After four such processes are
gone, the run is stopped or refused. One that only lost its office does not count, since it can still be heard.

The simulator has a run whose model ends the agent that builds it. At first a harmless run beside it was stopped too, in 5 of 23
such seeds. Runs with two losses are now taken up one at a time, so that a harmless one can clear itself. That does not spare
every one, because other faults end coordinators as well, and [a run may be slow to kill](bugs/harmless-run-stops-beside-a-deadly-one.md). Such a run says why it stopped, and can be resumed.

Models have since come to be [built in a child process](bugs/small-scenario-exhausts-coordinator.md) after all. The count of lost coordinators stays.

## An agent's memory

Request bodies share a quarter of the budget, and answers a half. We considered limiting the number of streams, but 500 stalled
ones would then keep out a reader that works. We also considered sending small copies from the cache, so that a stalled reader
holds almost nothing, but every eviction then has a whole part encoded again for each small copy. Instead every encoded byte is counted
until it is dropped. While there are too many, connections that have written nothing for a second are cut.

With the default budget, the agent of a small PHOLD run peaked at 165 MiB during the run. Four bodies of 1,000 MiB at once were
refused and added nothing. Four of 120 MiB were taken in turn, and the peak was 285 MiB. With 500 stalled readers it was 289 MiB, and
a new reader was served in 0.2 s.

The first version waited for room without limit. With a budget of 32 MiB, a new reader behind 500 stalled ones then got nothing for
30 s. The cache evicts lazily, so room may never come by itself. It is now made to evict, and nobody at the head of the line waits over two
seconds.

At first the budget did not cover [a checkpoint's state and rows](bugs/checkpoint-escapes-an-agents-budget.md) on their way through the agent, nor
[the copies of a scenario](bugs/scenario-copies-escape-the-budget.md).

## The scenario

It used to travel inside the broadcast that begins every epoch, and a second time to each member's disk, encoded anew for each. It
was then piped to every worker. Now only its name is in the broadcast. It goes down a tree once, each agent reads it from its own
disk, and the workers map its files from one sealed block of memory. That takes one `unsafe` call, and saves a copy of the network for
every worker but one. Workers now start only after the scenario is synced, which adds one write to the start of a run.

## 600 machines

Every agent used to open two links to every other as it started, and to ping them all at every epoch. That is 720,000 TLS
connections among 600. Above 128 machines, each now checks the next eight in the list. A cut between two distant machines is then found
by the epoch that it breaks, so the reach doubles as failures repeat, or as a stall goes on, until it covers every pair.
Choosing whom to leave out, listing the machines and finding a member's rank were also quadratic, and are no longer.

Three things still grow with the square of the cluster, or nearly. Every machine sends rows to every maker of a part. An agent that cannot hear a living
coordinator calls the roll of all the hosts. Every member keeps a manifest that names every member.

A summary's `statistics` has `coordinator_cpu_ns` and `coordinator_messages`, which show how near the coordinator is to its limit.

The simulator runs 600 machines with a loss, and 625 machines with 10,000 workers, each with the right answer. Real agents with one
worker each ran `scenarios/small.toml` on three shared cores, which shows what the coordinator does and nothing about speed.

| agents | result | the coordinator's thread | its messages a second | open files of one agent |
|---:|---|---:|---:|---:|
| 50 | The right digests | 3.6% of a core | 770 | 224 |
| 140 | The right digests | 4.1% | 1,460 | 584 |
| 200 | Stopped by hand after a minute. etcd was starved, and the run had recovered twice | 4.2% | 1,830 | 268 |

The last column shows that the makers of parts still come to have links with nearly everyone.
