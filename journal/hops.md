# What a hop costs, and what of that is ours

## The question for 100 machines

A night is about 700 hops between machines that must follow each other. A night with a twentieth of the events had taken half the time, which is 14 to 21 ms a hop, between machines whose least round trip was 2.
One machine has no hops, and what holds a hundred back is the slowest of them at each moment, so fewer cannot answer this:

1. How long do 700 bare exchanges take on those machines?
2. Which of the batch's wait, the relay's turn for a core, the waking of a worker, the lead and the window move the night?
3. Do tiles that are shifted off the arterials, in cells of 2 by 2, gain with 600 workers the 0.83 that they gave with 200 and no balancer?

All figures are from one cluster of 100 two-core virtual machines, whose traffic passes through tunnels that use their cores. The switches are in `3de861af`. Every finished night of the main job had the pinned digests,
and so had one in which a machine was lost by accident.

## The floor

`benchmarks/cluster/hops.py`, in seconds. The first run was on busier hosts, and the other two came just after the light nights below.

| | | | |
|---|---|---|---|
| One message, handed on 700 times | 1.18 | 1.08 | 1.14 |
| 700 steps round the torus, each waiting for four neighbours | 4.22 | 2.28 | 3.74 |
| 1,500 steps with a lead of 3 | 4.05 | 2.30 | 3.30 |
| Those with 2 ms of work in each, which is 3 s | 7.49 | 5.60 | 7.60 |
| And with a lead of 8 | 8.37 | 4.55 | 5.81 |

**A hop takes 1.6 ms. What costs is the slowest machine of the hundred.** A bare loop with less work than the night's takes two thirds of the night's time.

The light night (`--set demand.trips=2000000 --step 14000`) took 3.9, 4.2, 4.2, 4.2 and 5.7 s with the balancer, and 4.6 to 6.1 s with none. So with the balancer it is 1.1 to 1.8 times the second row, as the hosts happen to be.
Shifted tiles, urgent frames and a batch's wait of 2 ms changed nothing there.

## Where the rest goes

- **A few machines have their cores taken by their hosts.** In one night with no balancer, five lost 4 to 14 s of processor time in that way, and most lost under 1. The worst held 7.9 s of a path of 14.
  Which machines suffer changes within a minute, so a list of good ones that we drew up by hand was no better than all of them. The balancer's memory does better: 13.9, 10.6 and 10.4 s, alternating with 16.8 and 15.3 s for none.
- **One of the first hosts is next,** probably as the coordinator. With no balancer it held 6 to 9 s of the path in five nights out of five, once the worst machines had been left out by hand.
- **Packets are two fifths of a machine's processor time.** In a profile over the first series below, the tunnels and the system's network code had about 20% of one machine's samples, the relay 6% and the workers 36%. A third were idle.
- **The batch is in effect a timer.** Of about 1,500 batches in a night, 1,300 went at the age of 4 to 6 ms.

## The switches

Each night drew its own combination, and a regression with a term for drift gave each effect on the night's time, in seconds, with its standard error. A usual night took 10 s. All had the balancer.

| | 27 nights, on busy hosts | 42 nights, nearly all with shifted tiles | 49 nights, all but 12 with urgent frames | verdict |
|---|---|---|---|---|
| Shifted tiles | -0.6 ± 0.7 | **+1.2 ± 0.4** | **-1.1 ± 0.3** | Kept, with the next |
| An urgent frame waits for no batch | +0.8 ± 1.3 | **-1.8 ± 0.5** | +0.5 ± 0.5 on the old tiles | Kept, with the last |
| Cells of 2 by 2 | +0.7 ± 0.8 | +1.7 ± 0.4 | +0.8 ± 0.3 | No |
| No frame waits for a batch | **+5.9 ± 1.3** | | | No |
| A frame is urgent at 2 steps old, and not 4 | -0.4 ± 0.9 | | +0.5 ± 0.3 | No |
| Workers on shared cores break into sweeps for corrections | +0.2 ± 0.9 | | 0.0 ± 0.3 | No |
| A lead of 5; of 2 | +0.9 ± 0.8 | -0.6 ± 0.4 | -0.1 ± 0.3 | No |
| A fixed step of 10 s; of 15 s | | | +0.2 ± 0.3; +0.4 ± 0.3 | No |
| The relay at real-time priority, and workers at the lowest | +1.3 ± 0.7 | | | No |
| Idle cores kept spinning | +0.6 ± 0.9 | | | No |
| A checkpoint every 4 s | | +0.9 ± 0.3, and 42 fewer core-seconds | | No: the last one then has more to save |
| A round of GVT every 80 ms | | +0.4 ± 0.3 | | No |

**Neither of the two changes that we kept gains by itself.** Shifted tiles undo less, so the step grows until as much is undone as before. That saves a fifth of the frames, but the night then waits for the chain of corrections,
and the mean worker's wait for GVT rose from under 1 s to 2 or 3. An urgent frame takes the batch's 4 ms out of each link of that chain. On the old tiles the chain was not what the night waited for.
Five nights had both and no switch that lost, and took 9.0 to 9.3 s, against 9.2 to 11.1 s for the twelve with neither. We picked those five after seeing them, so the comparison below is the one to trust.

**Cells of 2 by 2 lose with 600 workers.** They halve the bytes and save 20 core-seconds, but a worker then has three cells, and one hot cell runs on one core: the path's own work rose from 2 s to between 3 and 6.
Coarser cells need a hot cell to be shared among a machine's workers, or walls that move.

## Wrong guesses

We expected the night to wait for latency, and so that sending at once, a relay that always gets a core, and cores that never halt would each gain. All three cost processor time, and that is what the machine on the path lacks.

## What is left

- The path still charges the batch, the relay and the network together to `network`.
- A machine spends about 12.5 core-seconds on a night, tunnels included, so two cores need 6.3 s however evenly they are loaded. A night of 0.65 of today's needs fewer bytes and packets, which only compact regions give.
- Nearly a quarter of the relays' packets are bare acknowledgements.

## Against the release

A second cluster of 100 machines is to answer what one machine cannot: how the night compares with `211d5a8e`'s there, and what a study and a ranking of the whole city now cost.

Its hosts were busier. Each build had its own agents on the same machines, and the nights took turns, with 600 workers and the pinned digests. The new build is `6a9fbdde`, which also has cheaper moves and new groups of copies.

| | night time, s | median | core-seconds, median |
|---|---|---|---|
| `211d5a8e` | 16.2, 17.6, 13.9, 11.7, 22.5, 13.4, 12.1; 14.0, 18.5, 12.7, 15.9, 17.1, 15.2, 12.0 | 14.6 | 727 |
| The new build | 17.5, 16.1, 11.8, 13.3, 13.9, 16.8; 13.8, 20.3, 18.5, 15.8, 18.4, 15.6, 9.6, 10.8 | 15.7 | 733 |

**That is no gain, where 0.65 was the aim.** The means are equal, and the tenth that the quiet cluster seemed to give is not confirmed. The two quickest nights were the new build's, once the hosts had calmed.
But four of its nights had over 3 s of waiting for GVT on the path, against one of the release's. So on busy hosts the shifted tiles may still lose to the chain of corrections. A step that shortens while GVT lags is untried.
In most nights of both builds the balancer sorted the machines afresh and moved every tile.

On 32 quiet cores, five nights of each in turn took 21.0 to 22.1 s with the release and 21.2 to 21.9 s now, and 594 core-seconds against 587 by medians. That is no gain either.

The study of the whole city took 681 s and 27,400 core-seconds, which is 47 of those nights against a target of 15. The release had taken 907 s and 58,900 on another day's machines, under a laxer rule for stopping, and ended 0.3% lower.
So the rule on lasting delays came down the whole ladder without locking. Its gap was not checked by an independent search at this size. On 32 cores, a study of 130,000 intersections took 0.71 of the release's core-seconds, by the medians of three runs in turn.
