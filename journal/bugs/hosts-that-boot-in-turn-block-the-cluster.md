# Hosts that booted in turn kept the cluster from taking runs

**How it showed.** With one more host every 3 s, no run was taken until the last had come.

**The cause.** Each arrival began the wait for the others again.

**The fix.** A row of arrivals is waited for 15 s at most.

**The tests.** `machines_that_keep_arriving_put_off_the_census_only_for_a_while` in
`crates/engine/coordinator/src/census/tests.rs`.

**The cost.** A run may start before every host is up. The others join it later.

**Tried against it.** The change was read for holes, and none was found. Nothing more was run.
