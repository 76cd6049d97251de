# A region loses a queue that backs into it

**Found by** independent testing of studies and verdicts. A road round a blocked fork saved nothing in a region, and 148 hours on the whole network. The verdict was settled, and had no warning.

**Cause.** The queue's neck lay beyond the region, where links never fill. So the queue was gone in both cases, and their difference showed nothing. Only the audit's test of what drivers could gain sees this.

**Fix.** [The simulator audits each region](../region-audit.md), and the formula is gone.

**Test.** `drawn::audits::a_queue_backs_into_the_region` in the end-to-end tests.

**Cost.** [That of the audit](../region-audit.md#what-it-costs).
