# A region leaves out the trips that a bypass relieves

**Found by** independent testing of studies and verdicts. A bypass saved nothing, for 1,543 hours.

**Cause.** The trips that it could attract were chosen by the times of empty roads.

**Fix.** [A region is tested among all trips](../tested-regions.md), and this project is then judged on the whole network.

**Test.** `drawn::regions` in the end-to-end tests sets drawn projects against `--region 0`, in `compare` and `rank`. The case itself was run again by hand.

**Cost.** The time of a comparison on the whole network.
