# A region misses an overload that lasts an hour

**Found by** independent testing of studies and verdicts. An hour's closure cost 118 hours for 497.

**Cause.** The pilot spread the diverted trips over the whole run.

**Fix.** [The guard for far bottlenecks](../regions.md#the-guard), with the choice of trips by loaded times. At first [a region was tested among all trips](../tested-regions.md).

**Test.** `drawn::regions` in the end-to-end tests has a case of this kind, and sets drawn projects against `--region 0`, in `compare` and `rank`.

**Cost.** A larger region.
