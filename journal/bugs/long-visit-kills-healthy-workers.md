# A long visit got healthy workers killed

A tile with 3,000 events of 5 ms kept its worker silent past the worker timeout in every epoch, until the run stopped.

A worker looked at the clock only between visits, and a visit ran all of a tile's due events. A rollback and a retreat run the handlers again, and could not be interrupted either.

All three now break off (`kernel/src/stint.rs`). A visit ends after 2 ms, or up to 200 ms if so many events are due that putting them in order again would cost more. The clock is read after every event where
a tile's events have lately been slow, and otherwise after every 32nd. If that is too seldom, and two epochs in a row may have timed out, the next is *wary*, and reads it after every event.

`slow_events_keep_no_poll_waiting_whether_they_are_run_or_undone` in `testing/simulator/tests/limits` fails on the old code, where one call took 9.9 s of the test's clock. It now takes 5 ms.
The kernel's interleaving test also breaks off work at random.

A single call of a handler must still end within the worker timeout, since nothing can tell it from one that never will.

**Tried against it.** Events of 5 ms with a timeout of 1 s, a step of 1,000 delays and half the tiles moved at every rebalance. Over four fifths of the work was undone, so it took 30 to 60 s, and once over 90, where the sequential run takes 4.
The runs that ended replaced no worker, and the digests that were compared held.
A slow `start` or `close` did get workers killed, which [has its own entry](slow-start-kills-healthy-workers.md).
