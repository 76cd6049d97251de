# A region of a sample takes full links for empty

**Found by** independent testing of studies and verdicts. On a sample's study, a closure cost 117 hours for 668.

**Cause.** The pilot set the sample's volumes against full capacities.

**Fix.** [The guard for far bottlenecks](../regions.md#the-guard), with the choice of trips by loaded times. At first [a region was tested among all trips](../tested-regions.md).

**Test.** `drawn::regions` in the end-to-end tests has a case of this kind, and sets drawn projects against `--region 0`, in `compare` and `rank`.

**Cost.** A larger region.
