# The relay: a cost that follows machines, not pairs of workers

**The problem.** At `49da2ab` every pair of neighbouring workers had a TLS connection, and every frame was a packet and a wake-up.
With 600 workers on 100 machines the operating system spent 544 core-seconds of a night on those. A model with no locality was
worse: each worker talks to all the others, so 192 workers on one machine had not finished in 25 s what 24 did in 2 s.

## The options

| | what a frame costs | state |
|---|---|---|
| A socket for each pair of workers | A packet, two system calls and a wake-up | Removed. It is in the parent of `3884b90` |
| Shared memory within a machine, and a relay that batches between machines | A copy; a packet for each batch and machine | **Kept** |
| The same, with the relay between the agents of a local run too | As above, over loopback | `3884b90`; replaced in `838c1ca` |

The workers of a machine map one segment, in which each has an inbox: a queue with many writers, one reader and no lock. The relay is
one more endpoint, and a thread of the agent. It has one TLS link to each machine that it needs. The protocol did not change: frames are
still numbered and counted from worker to worker, so a relay that lost one would end the epoch and could not change a result.

**The one `unsafe`** turns the mapping into slices of atomics, with its proof beside it. The gain that pays for it is the row of 192
workers below, and the operating system's time, which fell to about a sixth of a worker's.

## What was measured

The machines' speed changed by a factor of two from one cluster to the next, so only figures in one row can be compared.
All finished runs of the city gave the pinned digests.

| | `49da2ab`, sockets | with the relay | the bare loop |
|---|---|---|---|
| A quarter of the city on 25 machines, with the **old tiles** | 22.2 s | 21 to 23 s | 8.8 s |
| The same, with the [new borders](borders.md) | 19.8 s | 14.0 s | 8.0 s |
| The same, with a wider window as well | | 12.4 s | |
| The main job on 100 machines, with all of these | 17.6, 17.1, 15.3 s | 8.2, 9.8, 9.6, 8.7 s | 6.0, 5.8, 5.8 s |
| PHOLD with no locality, 582 workers on 100 machines | unfinished at 90 s (an earlier day) | 12.8 s | |
| The same on one machine, 192 workers under 32 agents | unfinished at 25 s | 6.0 to 6.8 s | |
| The same, 24 workers | 1.9 to 2.0 s | 2.9 to 3.2 s | |
| `phold-dense`, every event remote, 16 cores | 2.8, 2.9, 3.1 s | 3.4, 4.8, 3.4 s | |

**A wrong guess.** We expected the relay alone to speed up the city. It did nothing, because that run waited for chains of corrections
and a cheaper frame is no quicker. It pays only together with the borders, and where there is no locality.

**A loss.** The last two rows were slower. A local run has several agents, and at `3884b90` their frames went through two relays and
loopback. So the agents of a local run now share one segment and have no relay. That turned the loss into a gain, though the kernel's
changes are in these figures too. The row with every event remote is a longer run than the one above.

| seconds, alternately on 32 quiet cores | `49da2ab` | `17cfabc` |
|---|---|---|
| `phold-dense`, 16 cores | 3.6, 3.5, 3.5 | 2.5, 2.6, 2.5 |
| The same, with every event remote and a lookahead of 1 | unfinished at 9, three times | 5.1, 5.1, 5.1 |
| PHOLD with no locality, 24 workers | 2.4, 2.4, 2.0 | 1.4, 1.3, 1.6 |
| The same, 192 workers under 32 agents | unfinished at 9, three times | 4.9, 4.6, 4.7 |

**What is missing.** Sockets with the new borders and pacing were never timed against the relay on one base, so the share of the main
job's gain that belongs to the relay is not known.

## When to send a batch

Workers that share cores finish a step one after another. The batch goes when the last has posted or gone to sleep, and the workers
decide that among themselves, so the relay wakes once. Sending every frame at once was slower: 13.3 against 12.5 s on 25 machines,
and 21.7 against 17.9 s on 100, in single runs. Where each worker has a core, nothing waits. Since then, a batch has come to [wait for sleeping workers too](night-time.md#fuller-batches).

A sleeping worker is woken only by the neighbour whose clock it awaits, or by a frame that carries tiles or old events.
Running workers as `SCHED_IDLE` or `SCHED_BATCH`, so that the relay would always get a core at once, gave 19.2 s both, against 17.9 s.

## Routes

Past eight links, a frame goes along its machine's row of a square grid and then along a column, so a machine has about 2√n links
whatever the model does. We feared that the second hop would slow the city. With the limit lifted, alternately, nights took 10.7 and
9.0 s against 9.4 s, and 9.7 and 10.5 s against 11.7 and 10.0 s, which is within the noise.

## A bug that the simulator could not see

With 25 agents, PHOLD with no locality, and one agent paused for 60 ms in every 80, the epoch ended with "the channel broke" in 21 runs of 50.
The ports of the relays come down the tree of agents, so one relay could be given a frame to pass on before it knew where to send it. It
took that for a broken link. Reading the code showed two more faults: frames that passed through were not counted against the relay's limit on bytes,
and a panic ended its thread without a word.

None of these could have been found by the simulator, which still joined each pair of workers by a socket. So the relay's decisions moved into
`protocol/src/relay`, with no I/O, and the simulator now drives them as the agent's thread does: routes, batches, the limit, and the rule
for waking a worker. A relay now also stands still while its agent is paused, as a real one does.

- **Frames wait for the ports.**
- **The limit covers what passes through.** The obvious cure, to stop reading all links while too much is unsent, can deadlock two relays that
  send to each other. Frames go along a row and then a column, so a relay stops reading only the links of its row, and only for what waits on
  links to other rows. Those wait only for workers, which always read.
- **Routes may change.** A route used to be fixed for the epoch, to keep frames in order. One burst of moving tiles then left a machine's
  real neighbours two hops away for good. Frames are numbered anyway, so the receiving worker now puts them in order, and a relay takes
  direct links whenever it has lately sent to eight machines or fewer.
- **A frame no longer names its epoch.** Each epoch has its own shared memory, and a link's greeting names the epoch.

## What the night waits for now

The average worker executes for 1.2 s, waits about 6 s for neighbours and 1 s for GVT; at `49da2ab` it waited 10 to 12 s for GVT. The
machine with the earliest clock is most often the one with the most committed time, which has 1.7 to 2 times the mean. That should
leave something for the balancer to win, and it does not yet: see [earlier-timings](earlier-timings.md).

**The stalls are still there**, a few in most nights, of 0.3 to 1.2 s. Some begin with a checkpoint and some do not. Over four nights, a
process of real-time priority on every machine never overslept by 150 ms, so in those the machines were not paused. TCP counted about
forty retransmission timeouts in all, each of at least 200 ms, which is enough to explain them; but we have not matched their times.

With no locality, the run sends 86M frames for 100M events, and the relays use two thirds of its core-seconds. The next thing to try
is one outbox for each machine instead of each worker.

## One port

Relays listened on ports of their own, which no probe tried. A firewall that let only the agent's port through caused seven bugs, and their cures were an exchange of
ports, stand-in listeners, a check of relays, and rules for which end of a failed dial to blame. One bug stayed open: a fit machine could be blamed too.

A relay now dials the agent's port, and names its epoch in nine bytes before TLS. The agent hands the socket to that relay's thread, so frames take the same path as before
once a channel is open. A dial that goes unanswered for seconds drops the agent's own links to that machine. The next probe then needs a new connection, and finds what the relay found.

The simulator's filtered relay became a filtered port. That fault also cuts off the machine's pieces, so one test had to filter two machines that do not keep copies together.
