# The grain of rollback, and of scheduling

## The problem

Two million LPs each take an event about every twenty simulated seconds. What rolls back together, what is scheduled
together, and what moves together?

## What was known

A bare Time Warp loop on a uniform grid, written before this project, had measured the first question on 100 machines:

| what rolls back together | seconds | committed / executed |
|---|---|---|
| one intersection | 7.8 to 9.0 | 0.99 |
| a square of 16 x 16 | 16.5 | 0.61 |
| nothing (lock-step) | 55.3 | 1 |

So one LP rolls back alone. That loop kept one timing wheel and one history for the whole worker, and we first
planned the same. It also showed that regions as small as 8 x 8 commit 0.96 of their work at a lead of 32 s.

## The choice: every tile is a Time Warp of its own

We did not build the shared wheel. A tile of 64 LPs keeps its own pending events, history, rows and audit sums, and a
worker sweeps its tiles, running each through a whole step. An event for a tile that the sweep has passed is an ordinary
straggler. The reasons:

- A migration is one tile's bytes, and a cut is a function of one tile. With shared structures, each is a scan of
  everything that the worker holds, and the history's chains must be rebuilt.
- A visit is timed with one clock reading, which gives the balancer each tile's cost.
- Fossils go a visit at a time, without being read.

The price is rollback inside a worker. Measured with `examples/one_core` on a 65,536-intersection Tidewater, on a busy
machine and before any tuning:

| step | committed / executed | ns for each event |
|---|---|---|
| 4 s | 0.999 | 383 |
| 8 s | 0.997 | 341 |
| 16 s | 0.990 | 322 |
| 32 s | 0.967 | 364 |

One per cent at the usual step is cheap. All four gave the same digest.

## The wrong guess

We expected a tile to stay in the cache for its visit, and so to cost little more than the bare loop's 105 ns on the
same busy machine. It cost three times that. A visit has only about 50 events, so nearly every line that it touches is
touched once. [cache-misses.md](cache-misses.md) tells what was done about it. Whether a shared wheel would have been
faster for this model is **not measured**: the bare loop's LP is a twentieth the size of an intersection with its roads,
so its figure does not answer the question.

## Cancellation

Cancellation is aggressive, but an anti-message waits in a queue like any event. If the undone event is executed again
and sends the same thing before the queue is next looked at, the pair cancel with no rollback at all, within a tile or
in an outbox. That gives most of what lazy cancellation would, with no list of doubtful messages to keep.
