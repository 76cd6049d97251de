# The collapse with no pacing

## The problem

`benchmarks/balancing/run rollback` is made to undo 70% of its work with `--pacing off --step 100000`. At f42616d the committed balancer finished it in 2.8 s. At d2a2f1a and eb7f023 it undid over 94%,
took from 40 s to more than 150 s, and some runs had a recovery though nothing had failed. The benchmark had not changed.

## The cause

We suspected the shared-memory inboxes, the single log of history, and the corrections that break into a sweep. **All were wrong guesses.** Without corrections it was worse, at 99% undone,
and shorter visits changed nothing. The collapse also came with eight workers and no balancer, so the balancer was not at fault.

Logging each worker's horizon showed it. The light workers went 58 steps in 150 ms while GVT stood still, because they were sending nothing.
Since 680d782, a fixed step had turned the throttle on. With pacing off the pacer ignored the throttle's limit, but the worker still gave up any sweep whose horizon lay past that limit, and asked for another.
So it was granted a further step at every slice of a millisecond, and never finished a sweep, which is when events are sent.

The throttle is now off when pacing is, and has moved to the coordinator, so a worker has no limit that its pacer ignores. `testing/simulator/tests/sim/pacing.rs` failed before that.
[balancing.md](../docs/evidence/balancing.md#where-the-committed-metric-matters) has the times since.

## The needless recoveries

The one that we caught gave its reason as "nothing moved for 40 s", while every worker was busy and answering polls. The coordinator counted any frame in flight for four worker timeouts as a stall.
But a worker takes in one inbox of 256 KiB between two visits, so a frame can wait that long behind others that are arriving steadily.

That could happen with the usual pacing too. PHOLD with 20M pending events, all remote, on four workers and with `--worker-timeout 6s`, lost its epoch in this way after 30 s.
The coordinator now counts from the last arrival of any frame of the oldest colour in flight (`protocol/src/coordinator/gvt.rs`). Counting from any arrival at all would be simpler,
but other traffic could then hide a lost frame for ever. As it is, a lost frame is noticed as soon as before, once the frames that were sent before it have come.
The same run then went for the 70 s that we gave it with no recovery.

## What remained

With no pacing, a worker's horizon goes up by a step at every sweep and never comes down, so that after a rollback it redoes everything up to there. If it once gets far enough ahead, it does not recover.
We saw that in one trial of the mended build, which had corrections turned off, as they are where workers share cores. Letting the horizon fall back to the earliest event cures such collapses: even with the bug
above, eight workers then undid 48% of their work and not 98%. On 30 workers it gave 2.5 s with `committed` and 5.9 s with `cpu-time`, which undid 58% and not 65%.
We left it out, since it would make the benchmark milder, and the usual pacing already lowers the horizon when it must.

A visit to a tile cannot be interrupted. In the run of 20M events, with a timeout of 3 s or less, workers were also replaced for not answering, which we put down to one long visit.

Both have since been mended: [the horizon falls back](bugs/unpaced-run-collapses.md), and [a visit breaks off](bugs/long-visit-kills-healthy-workers.md).
