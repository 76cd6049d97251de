# `rank` gives a verdict that compare withholds

**Found by** independent testing of studies and verdicts. `rank` said that a project cost 4,427 hours, for 7,552, where `compare` gave no verdict.

**Cause.** Only `compare` drove a region's routes among all trips.

**Fix.** [A region is tested among all trips](../tested-regions.md), and this project is then judged on the whole network.

**Test.** `drawn::regions` in the end-to-end tests sets drawn projects against `--region 0`, in `compare` and `rank`. The case itself was run again by hand.

**Cost.** The time of a comparison on the whole network.
