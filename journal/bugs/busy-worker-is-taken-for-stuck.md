# A busy worker was taken for a stuck one

**Who found it.** A ranking on a hundred machines, twice. Each cost its run 40 s.

**How it showed.** "Worker 0 does not answer from the handler of LP 0".

**The cause.** A strain does all its work in `Model::constants`, for which the worker names the tile's first LP. A cordon or a loading lays out the whole network there, for its first tile.
None noted headway, and loading may take three worker timeouts, or 30 s. The logs of those two cases are gone, so which run it was is not known.

**A wrong guess.** Stretches seemed the likeliest, and a comparison with a timeout of 100 ms lost none. A run for one core already has a timeout of an hour.

| option | why not |
|---|---|
| More calls of `note_headway` | A sort or a decoding has no place for one, and the next larger city would find the next gap |
| Never time a worker that computes | A handler that loops for ever must stop its run |
| **A model declares a call to be long, and any processor time then counts as headway** | Built |

The same holds for the other verdict, "is hardly running". A worker in long work that gets any time is kept, and its machine is examined instead, since a new worker would begin the work again.

**The tests.** `a_worker_that_computes_in_declared_long_work_is_not_taken_for_stuck` in `crates/tidewarp/tests/large_calls.rs`, and
`a_worker_in_long_work_is_waited_for_while_it_computes_however_little_of_a_core_it_gets` in `crates/engine/agent/src/silence_tests.rs`.

**The cost.** An endless loop in declared work is never found. A deadlock there still is.
