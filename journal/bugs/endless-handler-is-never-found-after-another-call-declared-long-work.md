# An endless handler was never found, if another call had just declared long work

**Who found it.** Independent testing of the core, with models of its own.

**How it showed.** One handler called `declare_long_work()` and returned. The next declared nothing and looped, and the run hung with no word.

**The cause.** The declaration was a flag that was cleared when the kernel returned to its worker, and not when the call did.

**The fix.** Every call into the model now begins by writing [one word](../pulse.md), which has a new number and no declaration. That is done where all calls pass, so it also holds for calls that undo or replay events.

**The tests.** `every_call_shows_as_a_new_one_that_has_declared_nothing_whatever_it_is_run_for` in `testing/simulator/tests/limits/visits.rs`.

**The cost.** See [the entry](../pulse.md#the-cost).
