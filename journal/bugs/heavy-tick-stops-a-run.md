# A heavy tick stopped a run, or took its worker to twice its budget

**How it showed.** A study of 300,000 trips on a worker with 32 MiB stopped for want of room at once, since all its plans are made in one tick. It had finished
before [what one call makes](one-call-escapes-the-budget.md) was limited. And a call that was just within that limit took a full worker with 32 MiB to 52.

**The cause.** All that a tick made was kept until GVT had passed it, in case it had to be undone or a cut looked back before it. A call that was broken off
stayed in the history, so its limit had to be the same on every worker, whatever each held.

**The fix.** The events at GVT are certain, and once there is a cut at that time nothing looks back past them.

- A call may take what its worker has unused. One that needs more is broken off, undone at once, and put back. The worker then stays before its time.
- When GVT comes to such a time, or a tick keeps filling a worker that is full, the worker asks for a cut. It then runs the rest of the tick for good
  (`kernel/src/tile/for_good.rs`). That keeps no history, and its rows go to the agent a megabyte at a time, even from within a call.
- A large call's messages wait packed, and leave in portions.
- An agent takes a worker's rows as several sorted runs. An LP's rows of one tick all lie in one of them, so a tile finishes such a tick before it moves.

Only what a call adds to the state can stop a run now: more items on its queues than a worker can hold, or more messages than all the workers can.

**The tests.** `a_study_whose_plans_do_not_fit_a_worker_is_the_same` in `cli/tests/end_to_end`, whose study the earlier build stops. In `testing/simulator/tests/limits`,
`the_events_of_one_tick_are_kept_to_the_budget`, `an_event_that_cannot_fit_stops_the_run_only_for_what_it_adds_to_the_state`,
`a_call_that_just_fits_keeps_a_full_worker_to_its_budget`, `one_call_that_sends_to_many_workers_keeps_its_own_to_the_budget` and
`the_rows_of_a_heavy_tick_keep_their_order_in_dealt_tiles_that_move`. The first two replace tests that demanded the stops.
`ticks_that_are_run_for_good_keep_the_promises_through_faults_and_moves` takes such ticks through the simulator's faults.

Drawn seeds are too light to come this way. So 6,000 fresh ones were also run on builds that put off ordinary calls, ran many ticks for good, and had tiny portions and blocks.
Two failed, where such a build called a tick heavy after the closing cut, which a worker otherwise cannot.

**The cost.** A checkpoint for each such tick, and a call that is put off is begun three times. Other runs pay a store and two branches for each stretch of events.

**Since then.** A call's packed messages were all held until it returned, which [has been mended](one-call-fills-dozens-of-workers.md).

**Tried against it,** by its author, with real processes of a debug build. The study above kept the sequential digest on one worker, and on two with tiles moving and workers killed.
Broadcasts to 300,000 and a million LPs in each call kept the sequential events' digest on four workers. The largest worker took 133 to 148 MiB of 128, but 52 to 61 of 40, and
82 of 64 on eight. With 40 MiB the receivers took as much as the sender, and none was ever seen under 22. That excess was not looked into further.

**Tried against it again.** About 65 PHOLD runs had 30,000 to 200,000 events pending within a few ticks, on one to four real workers with 16 to 32 MiB. A third of those ended before their first event, and in ten a worker was killed.
All had the sequential digest, but for two whose state did not fit one worker, which `04323e0` stops too.

**Tried against it on a release build,** by someone else. 238 drawn runs on one to four real workers with 16 to 32 MiB had calls of up to 150,000 rows or 50,000 messages, or heavy ticks in a row, up to the last.
Half had tiles moving every 5 or 20 ms, and 84 had lock-step, no pacing or a step that was far too long. In 100 a worker was killed or paused, or the command was ended and resumed. None stalled. 193 had the sequential digests, and in 45
a heavy handler failed or panicked, and the reason was the sequential one. 293 fresh plans of the simulator with such ticks kept the promises, half with agents of 1 MiB and a fifth with a failing handler.
Two heavy PHOLD runs that `04323e0` had begun were refused as another build's, and `--recompute` gave the sequential digest. In three PHOLD cases with heavy ticks, this build took no more checkpoints than that one. Slow events in a tile that moves in mid-tick were not tried.

The budget did not always hold. Of the excess that the author saw, 14 to 25 MiB are the program's shared pages. The rest was two bugs, since mended, of [decoded plans](decoded-plans-escape-the-budget.md) and of [repeated broadcasts](repeated-broadcast-escapes-the-budget.md).
And in 16 of the drawn runs, a worker's own pages and 8 MiB for the program came to 1.3 to 1.6 times its budget. Thirteen had [tiles moving](moving-tiles-bring-a-heavy-ticks-rows.md), and three had [bursts of messages](bursts-overfill-a-small-worker.md) at 16 MiB. They were not diagnosed one by one.
