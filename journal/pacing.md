# Pacing

Three things hold a worker back: it may start a step only if its slowest neighbour has begun the one before; it stays
within a window past GVT; and it keeps to its memory budget. It sends one frame to each neighbour after each step.

The figures are single runs, so small differences mean nothing. "A quarter" is Tidewater with a quarter of the
intersections and trips, on 150 workers and 25 two-core machines, with a fixed scatter.

## The first failure: the step collapsed

The first run on 100 machines crawled at 0.5M events a second. The overview showed a step of one millisecond.

The controller shortened the step whenever too much was undone in the last 40 ms. But what is undone now was executed
earlier, under the old step. A shorter step executes less, which makes the same undoing a larger share, which shortens
the step again. On six machines it had only looked a little slow.

Now a step is judged only after GVT has moved four steps under it, the allowance grows when steps hold few events, and
there is a floor of 1/64 of the model's typical delay. The old controller is in 6f219b7.

## The second: everyone idle, waiting for GVT

With a fixed step of 16 s, a quarter took 29.5 s with the cores 78% idle. The timeline showed nearly every worker parked
at the far edge of the window.

In free flow a correction dies out. In a jam it does not: a vehicle leaves a little later, so its place is freed later,
so the next one enters later, across the border and back. Each hop gains a second or so of virtual time, and GVT waits
for every hop. To save packets we had let stragglers wait, for up to 40 ms, to ride along with the next step. That wait was
paid on every hop. We had first meant to flush before sleeping, and had dropped that without a measurement.

| a held worker deals with a straggler | seconds | frames | committed |
|---|---|---|---|
| after ten usual sweeps (06dbd6c; also has the slower inner loop) | 29.5 | 1.36M | 0.95 |
| after 1 ms | 12.7 | 1.25M | 0.92 |
| at once | 11.2 | 1.29M | 0.91 |
| at once if over two steps old | 11.0 | 1.15M | 0.90 |
| **at once if over one step old** | 10.6 | 1.24M | 0.90 |

Waiting had not even saved frames.

## The window

A wide window lets workers run far ahead of a chain of corrections, and each hop then has more to undo and redo.

| a quarter | seconds | committed | largest worker |
|---|---|---|---|
| 8 steps + 8 rounds, rounds 12 ms apart | 11.2 | 0.91 | 93 MiB |
| **4 steps + 3 rounds, 4 ms apart** | 9.2 | 0.94 | 42 MiB |

We expected the opposite on a cluster with slow rounds, and were wrong there too. The whole job, on 100 machines where a
round took 35 to 65 ms and the bare loop 15 s:

| | result |
|---|---|
| **4 steps + 3 rounds** | finished in 35.1 s |
| 3 steps + 2 rounds, step 12 s | 68% of trips at 35 s |
| 8 steps + 8 rounds | unfinished at 40 s |
| the same, with the clock held near the oldest straggler | unfinished at 40 s, with twice the frames |
| 4 steps + 3 rounds, with that clock | 94% of trips at 35 s |
| 4 steps + 3 rounds, step 8 s, lead 4 | 91% of trips at 35 s |

Holding the advertised clock near the oldest straggler was meant to slow only the neighbourhood of a chain. It was a
three-line experiment that never landed: `min(next event, first event of the sweep + k steps)`. Cutting a repair sweep's
horizon short lost too.

If more than 60% of recent work is undone, the window shrinks to the lead. The simulator showed wrong work multiplying
inside the window when a step was fixed far too long.

## The step

| a quarter, wide window | seconds | committed | mostly waiting for |
|---|---|---|---|
| 8 s | 11.3 | 0.97 | neighbours |
| 16 s | 11.2 | 0.91 | GVT |
| 32 s | 22.4 | 0.80 | GVT |

The cliff is on the long side, so the controller aims at 4 to 7% undone where frames are dear, and 2% where they are not.
`--step`, `--lead` and `--pacing lock-step` fix these by hand.

## Memory

History, unsaved rows and socket buffers get what is left of 70% of the budget after committed state. Over that, a worker
runs only events at GVT. If it is far over, or GVT is waiting for it, it undoes the further half of its work and remembers
the shorter reach. With a 32 MiB budget and uneven PHOLD, a worker reached 1,522 MiB in 3 s with `--pacing off`, 30 MiB with
the budget alone, and 16 MiB by default.

The events that speculation sends are now [charged too](bugs/sent-events-escape-the-memory-budget.md), and [rows bring a retreat](bugs/wide-rows-stall-gvt.md) as history does.

## After the new borders and the relay

With [no short link on a border](borders.md), chains of corrections became rare, and the narrow window that had contained them only made
everyone wait for the slowest round. These are single runs, with `--balancer none`.

| a quarter | seconds | committed |
|---|---|---|
| 4 steps + 3 rounds, as before | 14.0 | 0.94 |
| 10 steps + 5 rounds | 12.4 | 0.94 |
| 34 steps + 5 rounds | 12.4 | 0.95 |
| the same, with step 16 s and lead 4 | 12.5 | 0.82 |
| the same, with step 24 s and lead 3 | 19.4 | 0.77 |

A wide window is ruinous for a model with no locality, where neighbours' clocks hold nobody back: only 12 to 40% of its work committed.
So **the window widens, up to five times, while under 12% of a round's work is undone**, and narrows twice as fast when more is. Widening
up to ten times gave 18.0 s against 18.7 and 19.7 s on 100 noisy machines, which we took for noise.

**A wrong guess.** Workers now wait mostly for neighbours, so we expected a longer step or lead to hide the latency. On 100 machines
it did not. A step of 16 s with a lead of 3 took 9.1 s against the controller's 9.2 s. On a noisy cluster a lead of 6 took 23.4 s against
16.0 s. Allowing 10% to be undone instead of 5% took 17.3 s, in a night that also had a recovery. The cliff is still on the long side.

We also tried halving the share that may be undone, since an undone event costs about six committed ones. With all cores busy the
shorter steps lose more to memory traffic than they save ([event-cost.md](event-cost.md)), so that was taken back.

The first step is now an eighth of the typical delay, and doubles while almost nothing is undone. A step that is too long takes far
longer to find out than one that is too short. At most sixteen workers wait on any one's clock, which is what bounds the frames that
carry only a clock when there is no locality.

## Longer steps where frames are small

PHOLD with no locality spends half its time or more outside events, so we guessed that the cap of 5% on undone work kept its step too short. We let the cap rise, up to 40%,
in proportion as frames held fewer events than some number. That lost wherever it changed anything, since undone work sends frames too, and it was not kept. These are single runs on 32 cores, in seconds.

| the cap rises below | 24 workers | 192 workers, and their frames | every event remote and a lookahead of 1 |
|---|---|---|---|
| **Never**, two runs | 1.7, 1.3 | 6.0, 5.9; 56M | 2.4, 1.7 |
| 40 events a frame | 1.5 | 8.8; 51M | 2.7 |
| 100 | 1.7 | 8.9; 52M | 2.6 |
| 200 | 2.0 | 9.6; 53M | 3.7 |
| 400 | 2.7 | 9.1; 51M | 3.9 |
