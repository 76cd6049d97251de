# The order of `node.csv` sets the order of the skims that go back

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** With zone 10 before zone 2, the guide's snippet gave the model other zones' times.

**The cause, as it was.** `feedback` kept the study's order of zones, and the snippet copied by position.

**The fix.** Its zones rise, unless an OMX file's lookup gave an order, and the snippet goes by both lookups. A study's own skims keep their documented order.

**The test.** `the_guides_commands_bring_each_kind_of_toll_to_the_models_own_skims` in `python/tests/test_feedback.py`, which runs the guide's own snippet.

**The cost.** None.
