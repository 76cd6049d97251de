# A region misses an overload that lasts an hour

**Found by** independent testing of studies and verdicts. An hour's closure cost 118 hours for 497.

**Cause.** The pilot spread the diverted trips over the whole run.

**Fix.** [A region is tested among all trips](../tested-regions.md), and this project is then judged on the whole network.

**Test.** `drawn::regions` in the end-to-end tests sets drawn projects against `--region 0`, in `compare` and `rank`. The case itself was run again by hand.

**Cost.** The time of a comparison on the whole network.
