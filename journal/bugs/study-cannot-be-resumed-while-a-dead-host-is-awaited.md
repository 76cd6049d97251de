# A study cannot be resumed while a dead host is awaited

**Found by** independent testing of [the fix for declarations](declaring-the-awaited-host-dead-hides-every-run.md), which caused it.

**How it showed.** A study was killed just before it submitted a run to an interim. `resume` waited for the 404 after which it would submit that run.

**The cause.** An interim answered 503 for every unknown id.

**The fix.** It denies an id that it would let a new run take, by the same check of the disks.

**The test** is `test_no_run_is_denied_when_a_new_host_is_declared_dead_and_all_carry_on_without_it`.

**The cost.** Each such denial asks every machine.
