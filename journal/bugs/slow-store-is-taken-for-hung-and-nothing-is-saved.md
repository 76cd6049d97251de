# A slow store was taken for a hung disk, and nothing was saved

**Found by** independent testing of saved data.

**How it showed.** With uploads at 1 MB/s and 28 MB of state, every epoch ended after 20 s, for a write that "never finished".

**The cause.** A write showed progress only when it was done, and was allowed the time that it would take at 10 MB/s.

**The fix.** Reads and writes note their steps, which renew both the agent's limit and the coordinator's. [The design](../slow-is-not-dead.md).

**The tests.** `a_write_is_waited_for_as_long_as_it_gets_on` in `crates/engine/agent/src/disk_tests.rs`, and `an_unanswered_upload_makes_headway_only_while_the_store_takes_other_writes` in `crates/cluster/node/src/os/bucket.rs`.

**The cost.** Two small requests a second for each upload that takes over a second. One very slow disk among fewer than twenty now slows a run's checkpoints, where it was left out as hung.
