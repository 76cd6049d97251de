# A queue along city blocks is never news

**Found by** independent testing of the traffic model. A queue of 26 minutes diverted nobody on links of 200 m, and 1,017 on links of 1 km.

**Cause.** Each link needed a minute of delay to be news.

**Fix.** A quarter of the link's usual time is enough. The driver's threshold applies to the sum over the route. See [the design](../today-less-usual.md).

**Test.** `drawn::days::where_a_roads_nodes_are_hardly_matters`, in the end-to-end tests.

**Cost.** Edition 5, and more bulletins.
