# The simulator never drew some faults

**How it showed.** By reading. No seed had a command to another run during faults, differing `--copies`, a patience over 30 s, two agents of
another build or a register that takes no write. And after any fault but one, a copy could be missing for 180 s.

**The fix.** Seeds over 20,000 draw all five, from a stream of their own. The plans of earlier seeds are as they were. These demands are new:

- Another run's cancel or resumption is on its disks when acknowledged, and holds until the next. That run too gains no rows while it is stopped.
- Each run has its own number of copies, and a resumption's number holds once it is acknowledged.
- No run stops for too few machines before its patience is used up.
- A submission keeps its date. The planted bug `date-a-submission-afresh` had gone uncaught since cancels came to win whatever their dates.
- Once the faults are over, copies are made again within 20 s, unless some piece has none left or one that has decayed unseen.

The checker had to learn four things, none of which bears on an earlier seed. Its limits on waiting grow by three times any patience beyond 30 s. A queued
run takes two epochs. Two agents of another build may save state that [the rest cannot load](../../docs/reference/formats.md#upgrading-a-cluster), which stops
the run. And such an agent still counts for its build while it is being restarted.

**What stays outside.** The record's size takes about 9,000 runs to reach, so the simulator plays only the refusal of writes, and
`a_full_record_still_fits_etcd_when_every_run_stops_with_a_long_reason` in `crates/engine/coordinator/src/record/tests.rs` has the limit. A second
cluster is turned away by the node's greeting, before the protocol hears of it: see `crates/cli/tests/cluster/two_clusters.rs`. A reused worker is the
node's too, and [keeps only its process](../worker-life.md): see `worker_processes_serve_later_epochs_and_runs_unless_one_beside_them_has_failed` and
`a_worker_that_cannot_be_reset_is_killed` in `crates/cli/tests/cluster/failures.rs`.

**The tests.** `testing/simulator/tests/sim/rarities.rs`, and `later_seeds_keep_the_promises_and_reach_the_rarities`.

**The cost.** The simulator's tests run 200 more seeds.
