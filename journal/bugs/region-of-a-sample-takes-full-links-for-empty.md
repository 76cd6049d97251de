# A region of a sample takes full links for empty

**Found by** independent testing of studies and verdicts. On a sample's study, a closure cost 117 hours for 668.

**Cause.** The pilot set the sample's volumes against full capacities.

**Fix.** [A region is tested among all trips](../tested-regions.md), and this project is then judged on the whole network.

**Test.** `drawn::regions` in the end-to-end tests sets drawn projects against `--region 0`, in `compare` and `rank`. The case itself was run again by hand.

**Cost.** The time of a comparison on the whole network.
