# Informed drivers skip the news on a connector

**Found by** independent testing of the traffic model. Behind a connector of 30 m, none of 600 went round a closure.

**Cause.** No desk was asked on a link of under 4 s, to spare rollbacks.

**Fix.** A look that is due is made before the next fork, however short the link. See [the design](../today-less-usual.md).

**Test.** `drawn::days::where_a_roads_nodes_are_hardly_matters`, in the end-to-end tests.

**Cost.** Edition 5. A day's lookahead is smaller, which only lock-step pacing uses.
