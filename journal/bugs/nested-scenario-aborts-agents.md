# A deeply nested scenario aborted agents

A submission of 13 KB, with tables 6,000 deep, overflowed the stack of each coordinator that it was passed to.

The parser bounds inline tables and dotted keys each by itself, but they multiply, and the reader recursed through them all. It now refuses
more than 100 levels. Any other crash in building a model ends [only a child process](small-scenario-exhausts-coordinator.md).

The tests are `deep_nesting_is_refused_and_long_values_are_not_quoted_whole` and `a_scenario_that_is_too_deep_or_too_large_is_refused_and_costs_the_agent_nothing`.

**Tried against it.** An override of 100,000 nested lists got 400, and so did a submission with a million nested CBOR lists under an unknown setting.
No agent grew.
