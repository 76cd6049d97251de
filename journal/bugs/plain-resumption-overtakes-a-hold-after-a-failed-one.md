# After a failed resumption, a plain one overtook other commands

**Who found it.** Independent testing of the core.

**How it showed.** A resumption of a running run had got 410. Later a plain one made a hold get 409.

**The cause.** The failed one stayed pending, so the plain one was taken to have something to do, and became the run's last command.

**The fix.** If the run is going, and no job is carrying out the pending one, a plain resumption is only a reminder.

**The test.** `a_plain_resumption_overtakes_nothing_though_the_last_one_has_failed` in the coordinator's `commands/tests.rs`.

**The cost.** None.
