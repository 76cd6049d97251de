# A region misses a queue that backs out of it

**Found by** independent testing of studies and verdicts. A narrowing cost 1,499 hours for 3,307.

**Cause.** Links beyond a region never fill, so its queue blocked nobody there.

**Fix.** [The guard for far bottlenecks](../regions.md#the-guard), with the choice of trips by loaded times. At first [a region was tested among all trips](../tested-regions.md).

**Test.** `drawn::regions` in the end-to-end tests has a case of this kind, and sets drawn projects against `--region 0`, in `compare` and `rank`.

**Cost.** A larger region.
