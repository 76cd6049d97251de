# A region forgets the waits at origins

**Found by** independent testing of studies and verdicts. A new road saved nothing, for 871 hours.

**Cause.** Waits at origins beyond a region are not replayed.

**Fix.** [A region is tested among all trips](../tested-regions.md), and this project is then judged on the whole network.

**Test.** `drawn::regions` in the end-to-end tests sets drawn projects against `--region 0`, in `compare` and `rank`. The case itself was run again by hand.

**Cost.** The time of a comparison on the whole network.
