# A region counts trucks as cars at a far bridge

**Found by** independent testing of studies and verdicts. A ban that sent 300 trucks to a nearly full bridge cost 15 hours in a region, and 337 on the whole network. The verdict was settled, and had no warning.

**Cause.** The formula for the queues beyond a region counted vehicles, whatever their size.

**Fix.** [The simulator audits each region](../region-audit.md), and the formula is gone.

**Test.** `drawn::audits::trucks_fill_a_far_bridge_by_their_size` in the end-to-end tests.

**Cost.** [That of the audit](../region-audit.md#what-it-costs).
