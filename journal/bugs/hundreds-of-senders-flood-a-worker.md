# Hundreds of senders flooded a worker

With 512 workers all sending to one, that one reached 1.89 times its budget.

A sender's share of a receiver's memory was never cut finer than for 64 senders, so as not to hold back the few neighbours that a worker has in a large run.

Only those neighbours now have that share. They are the workers that the receiver tells its clock, of which there are 16 at most. All others share the fifth equally (`protocol/src/worker/budget.rs`).

`hundreds_of_senders_do_not_flood_a_slow_worker` in `testing/simulator/tests/limits` now reaches 0.77. With 130 real workers the peak fell from 1.27 to 1.12.

It changes nothing up to 65 workers. Beyond that, a worker that sends much to another and hears nothing back waits or retreats sooner. That has not been timed on a large cluster.

**Tried against it.** In the rig of those tests, 65, 66, 129 and 256 workers each sent five times as much. The peaks were 0.83, 0.75, 0.84 and 1.00 of the budget.
