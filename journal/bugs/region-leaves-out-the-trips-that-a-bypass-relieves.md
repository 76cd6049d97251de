# A region leaves out the trips that a bypass relieves

**Found by** independent testing of studies and verdicts. A bypass saved nothing, for 1,543 hours.

**Cause.** The trips that it could attract were chosen by the times of empty roads.

**Fix.** [The guard for far bottlenecks](../regions.md#the-guard), with the choice of trips by loaded times. At first [a region was tested among all trips](../tested-regions.md).

**Test.** `drawn::regions` in the end-to-end tests has a case of this kind, and sets drawn projects against `--region 0`, in `compare` and `rank`.

**Cost.** A larger region.
