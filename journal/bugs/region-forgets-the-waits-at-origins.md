# A region forgets the waits at origins

**Found by** independent testing of studies and verdicts. A new road saved nothing, for 871 hours.

**Cause.** Waits at origins beyond a region are not replayed.

**Fix.** [The guard for far bottlenecks](../regions.md#the-guard), with the choice of trips by loaded times. At first [a region was tested among all trips](../tested-regions.md).

**Test.** `drawn::regions` in the end-to-end tests has a case of this kind, and sets drawn projects against `--region 0`, in `compare` and `rank`.

**Cost.** A larger region.
