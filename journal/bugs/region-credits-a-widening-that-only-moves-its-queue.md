# A region credits a widening that only moves its queue

**Found by** independent testing of studies and verdicts. A widening saved 500 hours for 28.

**Cause.** The same trips came sooner to a bottleneck beyond the region, whose other traffic was left out.

**Fix.** [The guard for far bottlenecks](../regions.md#the-guard), with the choice of trips by loaded times. At first [a region was tested among all trips](../tested-regions.md).

**Test.** `drawn::regions` in the end-to-end tests has a case of this kind, and sets drawn projects against `--region 0`, in `compare` and `rank`.

**Cost.** A larger region.
