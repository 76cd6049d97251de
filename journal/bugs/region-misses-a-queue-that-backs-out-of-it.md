# A region misses a queue that backs out of it

**Found by** independent testing of studies and verdicts. A narrowing cost 1,499 hours for 3,307.

**Cause.** Links beyond a region never fill, so its queue blocked nobody there.

**Fix.** [A region is tested among all trips](../tested-regions.md), and this project is then judged on the whole network.

**Test.** `drawn::regions` in the end-to-end tests sets drawn projects against `--region 0`, in `compare` and `rank`. The case itself was run again by hand.

**Cost.** The time of a comparison on the whole network.
