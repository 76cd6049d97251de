# A drain awaits an adoption that has nothing to take

**Found by** independent testing of [the fix for unadopted checkpoints](drain-lets-go-of-a-shut-out-folders-only-checkpoint.md), which widened it.

**How it showed.** A run in a shut-out folder was resumed, and got further. The machine's drain asked for `adopt`, which called the run here already.

**The cause.** An agent compared its folders only at its start, and when it adopted something.

**The fix.** It compares them again at each request of a drain that waits for an adoption.

**The test** is `test_a_drain_that_awaits_an_adoption_compares_the_folders_again`.

**The cost.** Such a drain lists the machine's folders every two seconds.
