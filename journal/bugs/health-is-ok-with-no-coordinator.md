# `/health` was well with no coordinator

**How it showed.** It gave 200 a minute after the last coordinator had died.

**The cause.** An agent kept the name of the last coordinator until another took over.

**The fix.** It gives 200 only if it is the coordinator, or has heard one in the last three seconds.

**The tests.** `an_agent_whose_coordinator_has_no_successor_is_not_healthy` in `crates/cli/tests/cluster/failures.rs`.

**The cost.** None.

**Tried against it.** The change was read for holes, and none was found. Nothing more was run.
