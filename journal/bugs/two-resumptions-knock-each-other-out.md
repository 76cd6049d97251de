# Two resumptions knocked each other out

**Found by** independent testing of clients' histories.

**How it showed.** Both got 503 for as long as both were repeated, and the run began over 1,000 epochs.

**Cause.** Each replaced the other's job before it could open an epoch.

**Fix.** The second waits ([recorded-answers.md](../recorded-answers.md)). Both now get 204 within 0.3 s.

**Test.** `a_second_resumption_waits_for_the_first` in `crates/engine/coordinator/src/commands/tests.rs`.

**Cost.** A stuck resumption that another replaces gets 409.
