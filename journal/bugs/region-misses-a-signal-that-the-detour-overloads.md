# A region misses a signal that the detour overloads

**Found by** independent testing of studies and verdicts. A closure cost 125 hours for 670.

**Cause.** The pilot took a signal's saturation flow for its capacity.

**Fix.** [A region is tested among all trips](../tested-regions.md), and this project is then judged on the whole network.

**Test.** `drawn::regions` in the end-to-end tests sets drawn projects against `--region 0`, in `compare` and `rank`. The case itself was run again by hand.

**Cost.** The time of a comparison on the whole network.
