# Transport: sockets, threads and readers

**The problem.** On the main job six workers share two cores, each sends each neighbour about a hundred frames a second,
and a packet between machines costs 70 to 100 us of CPU. So the count of packets and wake-ups matters, and bytes hardly
do. Meanwhile an agent must answer heartbeats within a second while it moves hundreds of megabytes.

All figures are from one 32-core virtual machine that other jobs were loading heavily (load averages of 30 to 300). Wall
times there mean little, so rivals were run *at the same time* and compared by core-seconds. The scenario is Tidewater
with `city.intersections` and `demand.trips` set as stated.

## Between workers

Workers no longer have sockets: see [relay.md](relay.md). What this section says of connections now holds for the links between relays.

One thread does both the simulation and its sockets. A frame is one TLS record and one `writev`. A read that leaves room in
the buffer ends the draining, which saves the call that would only say "nothing more". Short sleeps use `ppoll`, since
`epoll_wait` rounds up to a millisecond. There are no keep-alives: a write that goes unacknowledged for 5 s breaks the channel.

Two workers share **one connection**, so that acknowledgements can ride on frames. Neighbours usually dial each other at
the same moment. Moving from two connections to one in mid-stream would need markers to keep the order, so instead no
frame flows until the listener has answered the greeting, and it answers only one of the two. That costs a round trip
once, and makes it safe to dial again after being turned out by a flood of strangers.

Counted by the kernel, in a network namespace with an MTU of 60,000:

| workers | bytes a frame | packets with data, a frame | all packets, a frame |
|---|---|---|---|
| 600 (200,000 intersections, 1M trips) | 206 | 1.01 | 1.32 |
| 36 (200,000, 2M) | 3,319 | 1.08 | 1.35 |

**A miss.** I had expected nearly all acknowledgements to ride. The remaining 0.3 are, as I read it, TCP's rule of
acknowledging at once when a second segment comes before any reply, which a worker with a lead of two steps often causes.
Linux sends that acknowledgement when a read empties the socket, so I tried never emptying it: peek, and consume all but
the last byte. Connections stalled (23 recoveries in one run, with the right digest), for a reason that I did not find. I
also began padding frames to raise the kernel's estimate of a segment's size, and dropped it before it worked. Both lean on
one kernel's heuristics for at most a quarter of the packets, so neither was kept. Fewer frames is the better lever.

With 600 workers, 38% of all CPU time was workers' time in the operating system, mostly loopback TCP. No function
of `crates/cluster/node` or of TLS reached 1%. A worker's report for a GVT round costs its agent one write and one read.

`SCHED_BATCH`, so that a woken receiver does not preempt a sender with more frames to write, gave 42.2, 40.1 and 40.1
core-seconds against 43.4, 41.7 and 38.6. That is no difference. `chrt -b 0 tidewarp run ...` tries it again.

## A worker's memory

Resident memory has to follow what the kernel uses, so glibc's thresholds for returning memory are fixed low. The handlers
mostly wait for cache misses, which suggested huge pages. Core-seconds of three rounds, and the largest worker:

| allocator | 6 workers, 400,000 intersections, 1.5M trips | peak MiB |
|---|---|---|
| glibc, low thresholds | 71.0, 79.3, 68.2 | 201 to 210 |
| **the same, with huge pages** | 64.8, 68.6, 61.5 | 222 to 237 |
| huge pages, and thresholds of 32 and 64 MiB | 63.6, 68.5, 58.9 | 242 to 255 |
| mimalloc 2.0, preloaded | 69.5, 76.4, 65.9 | 222 to 243 |

At the main job's 3,333 LPs a worker, huge pages save 5% (43.4, 41.7, 38.6 against 45.3, 43.7, 41.2). At 333 LPs a worker
they *cost* 3 to 6% (122.6, 114.7 against 119.4, 108.6). They are on when `--memory` is 256 MiB or more, where the extra
memory is small beside the budget. `GLIBC_TUNABLES=glibc.malloc.hugetlb=0` in the agent's environment turns them off.

Agents do not use them, since the setting must be made before a program starts. In a local run of the full job, page faults
and unmapping were about a quarter of the agents' time, so there is perhaps 3% of that run to be had.

## Between agents

The state machine shares its thread with the control lanes and the workers' sockets, so a poll passes through an agent
without waking a second thread. Whatever is over 128 KiB is encoded and decoded elsewhere, and bulk has connections and
threads of its own. Links are dialled when an agent starts, so a run does not begin with handshakes.

A machine that loses its power closes nothing, and an idle link to it looks sound until the first message is lost, which
would cost an epoch for each peer in turn. Keep-alives would find it at the price of chatter. Instead a greeting carries the
process's incarnation, and the returning machine's first dial makes every peer drop its old links.

The API and the links share **one port**, told apart by the first byte. A local launcher then needs only one free port an
agent, which it can hold without a race by binding and not listening.

Connections that have shown neither a certificate nor the token are limited in number, bytes and time. When there are too
many the *oldest* goes: refusing the newest would let a thousand idle sockets lock everyone else out.

## Requests between agents

An agent passes commands on to the coordinator, and fetches pieces and manifests that it lacks. It used to open a TLS
connection for each such request. It now uses `reqwest`, which the client already linked, and keeps connections open.

Three agents on one machine, with TLS, the test build, and 2,000 requests for `/overview` in a row. Each figure is the median
of one trial, and the two builds took turns.

| | asked of the coordinator | asked of another agent |
|---|---|---|
| A connection for each request (03a33a3) | 0.35, 0.34, 0.30 ms | 1.23, 1.40, 1.19 ms |
| Connections kept open | 0.33, 0.32, 0.31 ms | 0.68, 0.58, 0.59 ms |

So passing a request on costs 0.3 ms instead of 0.9. On a real network it should also save the two round trips of the
handshakes, which we did not measure.

## Readers

pyarrow takes a stream that simply ceases for a finished one. So a stopped run's stream ends in half a message, after an
empty batch that carries the reason.

A part is turned into compressed Arrow messages once, in a cache of 256 MiB, and every reader is sent the same bytes. As soon
as a request turns out to be a stream, its whole connection moves to threads that [give way to the run](bugs/reader-silences-its-agent.md), encryption included. Readers
who wait are woken together, so they share one read of the record.

`benchmarks/readers/run.py -- scenarios/tidewater.toml --workers 16 --memory 2GiB` runs the full job with and without fifty
readers of `trips`, alternately. It was run twice at commit `d4038dc`. Every reader reached the clean end (46.9 GB in all, over
plain HTTP), and every run gave the oracle's digest, `38ff4c2c0e93688d`.

| pair | saved after, alone | with readers | agents' core-seconds, alone | with readers |
|---|---|---|---|---|
| 1 | 194.5 s | 98.4 s | 163.5 | 101.0 |
| 2 | 157.1 s | 105.3 s | 126.3 | 96.5 |
| 3 | 51.5 s | 48.1 s | 47.8 | 74.5 |
| 4 | 94.9 s | 43.4 s | 81.1 | 66.9 |
| 5 | 52.8 s | 72.2 s | 53.5 | 87.6 |
| 6 | 62.5 s | 74.6 s | 60.3 | 105.5 |

**The target of under 10% is not shown by this.** The other load on the machine moved the same run between 51 and 194 s; the
medians of the two sets say -37% and +16%. In the two quickest runs with readers, agents used 19 and 27 core-seconds more than in
the quickest without, which is 4 to 5% of that run's 539, and it is spent at low priority. An earlier pair, before a fix to
pacing, gave 213.7 and 271.7 s, and a city an eighth of the size gave +5.6% as the median of three. The benchmark needs a quiet
machine, and TLS will add to the cost on a cluster, where readers should spread over the agents.

A row takes 23 bytes in the stream, because Arrow's format has no delta encoding. For 500 readers that is 470 GB, and they had
better copy the Parquet parts.
