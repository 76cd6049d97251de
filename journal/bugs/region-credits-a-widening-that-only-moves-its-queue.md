# A region credits a widening that only moves its queue

**Found by** independent testing of studies and verdicts. A widening saved 500 hours for 28.

**Cause.** The same trips came sooner to a bottleneck beyond the region, whose other traffic was left out.

**Fix.** [A region is tested among all trips](../tested-regions.md), and this project is then judged on the whole network.

**Test.** `drawn::regions` in the end-to-end tests sets drawn projects against `--region 0`, in `compare` and `rank`. The case itself was run again by hand.

**Cost.** The time of a comparison on the whole network.
