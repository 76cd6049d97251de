# Unfinished informed trips are put at the news desk

**Found by** independent testing of the traffic model. 11 of 90 had the `lp` of a node that no route passes.

**Cause.** An unfinished trip gets its row wherever it was last sent.

**Fix.** No vehicle goes by way of a desk that it would reach after the end. See [the design](../today-less-usual.md).

**Test.** `diversion::an_unfinished_trip_is_never_at_a_news_desk`, in the end-to-end tests.

**Cost.** Edition 5.
