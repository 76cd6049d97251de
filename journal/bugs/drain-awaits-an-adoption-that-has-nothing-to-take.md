# A drain awaits an adoption that has nothing to take

**Who found it.** Independent testing of [the fix for unadopted checkpoints](drain-lets-go-of-a-shut-out-folders-only-checkpoint.md) found it, and that fix widened it.

**How it shows.** A run in a shut-out folder is resumed, and gets further. The machine's drain asks for `adopt`, which calls the run here already.

**The cause.** An agent compared its folders only at its start, and when it had adopted something.

**What failed.** Comparing them again at each request of the drain [lost data](drain-lets-go-in-the-middle-of-an-adoption.md), and was undone.

**The fix.** A drain [asks what `adopt` would say](../atomic-adoption.md).

**The test.** `test_a_drain_awaits_no_adoption_that_has_nothing_to_take`.
