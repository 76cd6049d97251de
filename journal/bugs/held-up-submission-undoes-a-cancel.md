# A submission that was held up undoes its cancel

This bug is open.

**How it showed.** The tester of histories left one try of a submission at a paused agent, with its connection open, and called off a second
with a cancel. The agent woke, and the run started. It took an HTTP client: 21 cancels of `tidewarp run` held. `9ef12375` does the same.

**The cause, by reading.** A cancel of an unlisted run leaves no trace, and a submission has no date, so the late try counts as new.

**Why it is open.** No fix was tried. A tombstone would also refuse whoever submits under that id again on purpose, and a note in the
coordinator's memory would not outlast it. A fix needs a date on each submission and a trace in the catalog, which change the API and a format.

**The test.** `testing/known-bugs/history/held-up-submission-undoes-a-cancel/repro`, which is expected to fail.
