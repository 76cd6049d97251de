# A run of an unknown version was said not to exist

**How it showed.** After a downgrade such a run was left out of a list that was called complete, and got 404.

**The cause.** Only a submission looked at what the agents had said they could not read.

**The fix.** A machine with such a run counts as unheard, so the list names it and the run gets 503 everywhere. A command about the run gets
409.

**The tests.** `a_machine_with_a_run_that_it_cannot_read_is_not_heard_out` in `crates/engine/coordinator/src/census/tests.rs`.

**The cost.** While those files are there, the list is incomplete and every unknown id gets 503, until that machine is declared dead or the
files are removed.

**Tried against it.** It was read, which found one narrow gap that [the audit](audit-of-the-store.md) notes. No variant was run.
