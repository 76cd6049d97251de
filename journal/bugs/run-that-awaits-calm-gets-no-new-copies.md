# A run that waited for its last try got no new copies

**Found by** independent testing of [the last try](../last-try.md), which had caused it.

**How it showed.** The fourth coordinator in a row was lost with its disk. Nothing was copied for six seconds, and another loss then took saved rows.

**The cause.** A run at work gets its copies only from its next epoch, and that was held back.

**The fix.** A run that is held back has an epoch each second that builds no model, and only makes copies. A run that lacks something does the same.

**The test.** `a_run_that_awaits_its_last_try_gets_new_copies_meanwhile` in `testing/simulator/tests/sim/patience.rs`.

**The cost.** An inventory and a write to the record each second, for each such run.
