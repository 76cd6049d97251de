# A submission that was held up undoes its cancel

**How it showed.** The tester of histories left one try of a submission at a paused agent, with its connection open, and called off a second
with a cancel. The agent woke, and the run started. It took an HTTP client: 21 cancels of `tidewarp run` held. `9ef12375` does the same.

**The cause, by reading.** A cancel of an unlisted run leaves no trace, and a submission has no date, so the late try counts as new.

**The fix.** [The cancel is entered](../order-of-cancels.md), in an item that clients are not told of. A tombstone would also have refused whoever submits under that id
again on purpose, and a note in the coordinator's memory would not have outlasted it.

**The test.** `a_late_try_of_a_submission_that_was_called_off_starts_nothing_even_after_a_power_cut` in `crates/cli/tests/cluster/new_settings.rs`.
