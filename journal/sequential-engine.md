# The sequential engine

**The problem.** Every other run is judged against this one, so it must be plain enough to trust by reading. It must also
get through the main job, 2.36 billion events over 2 million LPs, in well under an hour. We hoped for twelve minutes.

## The pending events

| | PHOLD, 1M LPs | `scenarios/small.toml` |
|---|---|---|
| One binary heap | 0.54, 0.48, 0.53 | 0.97, 0.77, 0.83 |
| Pages of time, each sorted when its turn comes | 1.70, 1.96, 2.10 | 2.85, 1.79, 3.03 |

Millions of events a second for the whole command, three runs each, in the `dev` profile on a busy machine. For the heap,
set `page_bits` to 62 in `crates/engine/sequential/src/calendar.rs`: everything sent then falls into the open page's heap. A test
runs both, and they agree.

The pages won by more than three times, for about thirty lines. They do not depend on the model's lookahead being true, and
a wrong `typical_delay` only turns them back into the heap.

## What we left out

The kernel is fast because it runs one tile for a while, with its data in the cache. The same trick here would make the
two engines share an idea, and so perhaps a mistake. This one keeps to strict time order and pays a few cache misses for
each event.

**The twelve minutes were missed.** In the rush hour of the main job it ran at 1.3 to 1.5 million events a second on a busy
machine, with the model's prefetching ([cache-misses.md](cache-misses.md)), which makes about half an hour in all.
In a profile of a shorter run, half of the time was in the loop that holds the handler, and a tenth in sorting. We guessed that page-table misses were the
cause, but with huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) eight simulated minutes took 32.7 s against 28.2 s. That
was one run each, and the first was being profiled, so it shows only that there is no large gain.

## Stopping and resuming

It keeps no checkpoint, since that would be a second copy of the hardest code. It stops between ticks, and cuts its parts by
counts of events and rows alone. So a second run makes the same files, and `resume` is a run that skips those it finds.
