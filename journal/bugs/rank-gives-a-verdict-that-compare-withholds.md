# `rank` gives a verdict that compare withholds

**Found by** independent testing of studies and verdicts. `rank` said that a project cost 4,427 hours, for 7,552, where `compare` gave no verdict.

**Cause.** Only `compare` drove a region's routes among all trips.

**Fix.** Both commands share one method, which now has [the guard for far bottlenecks](../regions.md#the-guard).

**Test.** `drawn::regions` in the end-to-end tests sets drawn projects against `--region 0`, in `compare` and `rank`. The case itself was run again by hand.

**Cost.** The time of a comparison on the whole network.
