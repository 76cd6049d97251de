# GVT

## The problem

GVT must advance without stopping anyone, over thousands of workers, while tiles move. It must also mean more than
usual: a checkpoint at T needs everything *sent* before T to have arrived.

## The choice

Mattern's counts, with a new colour for every round (`coordinator/gvt.rs`). A worker reports the earliest time among its
pending, unsent and held events, how many frames it sent in the last colour and their earliest send time, and how many it
has received of each colour. The textbook repeats a round until the old colour has drained. We instead keep an undrained
colour's earliest send time in the minimum, and start the next round. So each round is one trip down the tree and one up,
and it always gives an answer.

Frames are counted, not events, and each channel numbers its frames, so that a loss and a duplicate cannot hide each
other. A tile in transit counts at the time of its next event. A worker that fails stops reporting, and GVT stops with it.

Not built: acknowledgements, which double the packets; a barrier, which makes everyone wait for the slowest twice a
round; and a token ring, whose round grows with the number of workers.

## Measured

A round, from poll to last report, in the middle of a run:

| machines, workers | round |
|---|---|
| 6, 36 | 2.3 ms |
| 25, 150 | 3.2 ms mostly idle, 6 to 7 ms busy |
| 100, 600 | 3.5 ms mostly idle |
| 100, 600, with several machines losing half their time to other tenants | 33 to 55 ms |

A round is as slow as the slowest machine, which is why the window is sized in rounds ([pacing.md](pacing.md)).

## Wrong guesses

- We first spaced rounds 35 ms apart at 600 workers to save packets. They are cheap, and a stale GVT needs a wide window,
  which is dear. They now come every 9 ms.
- Undoing work to save memory at any moment looked harmless. It can put an event back below the time that the worker has
  just reported. The deterministic simulator found the wrong answer; see [bugs-found.md](bugs-found.md).
