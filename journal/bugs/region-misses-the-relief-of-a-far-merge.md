# A region misses the relief of a far merge

**Found by** independent testing of studies and verdicts. A closure cost 86 hours in a region, and saved 233 on the whole network. The verdict was settled, and had no warning.

**Cause.** The formula looked only at links that the region's trips drive, and the queue stood on another approach.

**Fix.** [The simulator audits each region](../region-audit.md), and the formula is gone.

**Test.** `drawn::audits::a_closure_relieves_a_far_merge` in the end-to-end tests.

**Cost.** [That of the audit](../region-audit.md#what-it-costs).
