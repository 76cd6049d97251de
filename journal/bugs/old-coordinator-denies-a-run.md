# A coordinator that had been replaced could deny a run

**How it showed.** By reading. It answered a command about a run that only its successor had taken with 404, which is final (H3).

**The cause.** The refusal waited for no write, so nothing showed that the coordinator still held office.

**The fix.** It waits for one, as the refusal of an overtaken command does.

**The test.** `a_run_is_denied_only_once_a_write_has_shown_that_no_successor_has_taken_it` in `crates/engine/coordinator/src/commands/tests.rs`.

**The cost.** A write to etcd for each command about an unknown run.

**Tried against it.** A real coordinator was paused eight times, while its successor finished two runs. Four kinds of question, a cancel, a resumption and a deletion then waited for it to wake.
None of the 56 got 404, and every list had the run.
