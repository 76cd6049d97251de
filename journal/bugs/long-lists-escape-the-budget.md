# Long lists escaped the budget

A TOML list of 30 MiB killed an agent, and so did a `dead` list of 90 MiB. Only a body's bytes were counted, and an item of two or three bytes
takes up to a hundred once it is decoded.

TOML is now parsed only in the [builder](small-scenario-exhausts-coordinator.md). A body that is not a submission may have 1 MiB, and `dead` may name the
hosts and a thousand more. The decoding of a scenario's overrides and files stops at 10,000 and 100,000, and what a submission has grown by takes room too.

The test is `long_lists_are_refused_before_they_are_decoded`. The cost is those limits.

**Tried against it.** Lists of 30 million items among the settings, in JSON and in CBOR, got 400 and cost little more than their bytes. 200 requests
at once, each with 300,000 `dead`, took an agent with 64 MiB to 112. One long string did escape, [in the wrong
place](misplaced-string-escapes-the-budget.md) or [as a name](scenario-copies-escape-the-budget.md), and both are mended.
