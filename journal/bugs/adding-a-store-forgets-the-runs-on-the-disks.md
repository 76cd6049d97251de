# Adding a store forgot the runs on the disks

**Found by** independent testing of the operator's tools.

**How it showed.** Agents that were restarted with `--store` listed no runs. `drain` released each machine, and erasing them destroyed all 35 parts. Taking `--store` away hid runs too.

**The cause.** An agent opens either its store or its disk, and never looked at the other.

**The fix.** The data folder notes the last store. When that changes, the agent starts only if the new place has every file of a run that the old one has.
Copying them by itself was rejected: a mistyped URL would then move a cluster's data.

**The test.** `a_store_is_neither_added_nor_taken_away_until_the_runs_have_been_moved` in `crates/cli/tests/end_to_end/cluster.rs`.

**The cost.** Old runs in `--data` must be moved or removed. Earlier releases left no note, so a store that is taken away in the very upgrade is not noticed.
