# Copies that were made while machines were too few were never scrubbed

**Who found it.** Independent testing of saved data.

**How it showed.** A run with three copies was left with two machines, which each got every part. One of the new copies was deleted, and was not made again in 130 s. Its agent showed no bad file.

**The cause.** With too few machines, pieces are copied with no new manifest. An agent scrubbed only what some manifest asked of it.

**The fix.** An agent now expects every piece that it has written or found, until it tidies or frees that piece. That includes a witness's scenario. The loss of one counts like any other, and so leads to a new survey.

**The test.** `a_piece_that_no_manifest_asks_for_is_scrubbed_and_reported_as_surplus`.

**What it cost.** The scrub also reads surplus pieces and spare scenarios.
