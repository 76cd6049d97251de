# A cut-off coordinator called a stopped run running

**Found by** independent testing of clients' histories.

**How it showed.** A deletion got 409 after the cancel had been acknowledged.

**Cause.** Only two kinds of refusal proved that the coordinator still held office.

**Fix.** All do that a successor could make untrue ([recorded-answers.md](../recorded-answers.md)).

**Test.** `a_run_is_called_unfinished_only_once_a_write_has_shown_that_no_successor_has_stopped_it` in `crates/engine/coordinator/src/commands/tests.rs`.

**Cost.** One write for each such refusal.
