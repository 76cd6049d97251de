# A region takes a lightly used far road for empty

**Found by** independent testing of studies and verdicts. A closure cost 270 hours in a region, and 486 on the whole network. The verdict was settled, and had no warning.

**Cause.** The formula read a link's traffic from a table that has no rows for links under a fifth of their capacity.

**Fix.** [The simulator audits each region](../region-audit.md), and the formula is gone.

**Test.** `drawn::audits::a_lightly_used_far_road_is_not_empty` in the end-to-end tests.

**Cost.** [That of the audit](../region-audit.md#what-it-costs).
