# `drain` released a machine whose foreign folder had come while its agent ran

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Another cluster's folder was moved beside `saved`. `adopt` listed nothing, `drain` succeeded, and the erased disk had the only copy of a run.

**The cause.** An agent looked at its other folders only when it started.

**The fix.** It looks again when a drain begins, and lists its data folder every ten seconds.

**The test.** `test_a_folder_that_comes_under_a_living_agent_is_listed_and_holds_up_its_drain` in `testing/operations/test_adoption.py`.

**The cost.** One listing every ten seconds. A data folder that cannot be listed shows no other folder, since a machine with a dead disk must still be drained.
