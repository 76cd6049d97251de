# A region misses a signal that the detour overloads

**Found by** independent testing of studies and verdicts. A closure cost 125 hours for 670.

**Cause.** The pilot took a signal's saturation flow for its capacity.

**Fix.** [The guard for far bottlenecks](../regions.md#the-guard), with the choice of trips by loaded times. At first [a region was tested among all trips](../tested-regions.md).

**Test.** `drawn::regions` in the end-to-end tests has a case of this kind, and sets drawn projects against `--region 0`, in `compare` and `rank`.

**Cost.** A larger region.
