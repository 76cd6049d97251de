# A region gives through traffic the wait of a far arrow

**Found by** independent testing of studies and verdicts. A new road that nobody would take saved 306 hours in a region. The verdict was settled, and had no warning.

**Cause.** A region replays each far link's mean delay over all its turns, so through traffic fled a queue that was not its own. The formula went by lane group, and so saw no change.

**Fix.** [The simulator audits each region](../region-audit.md), and the formula is gone.

**Test.** `drawn::audits::through_traffic_does_not_share_the_wait_of_a_far_arrow` in the end-to-end tests.

**Cost.** [That of the audit](../region-audit.md#what-it-costs).
