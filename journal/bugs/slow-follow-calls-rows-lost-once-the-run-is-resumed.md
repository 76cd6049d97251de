# A slow `follow` called rows lost once the run was resumed

**Who found it.** Independent testing of the clients.

**How it showed.** It called a tail missing although every holder was up.

**The cause.** After a stop it never asked for another manifest, and the tail had been replaced.

**The fix.** After each failed search it looks the row up in the latest manifest.

**The test.** `a_stopped_runs_tail_is_found_in_the_part_that_has_replaced_it`, in `crates/cluster/client/tests/manifests.rs`.

**The cost.** None.
