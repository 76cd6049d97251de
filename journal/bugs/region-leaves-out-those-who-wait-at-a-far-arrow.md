# A region leaves out those who wait at a far arrow

**Found by** a trial of the audit on drawn networks. A new road saved nothing in a region, and 38 hours on the whole network.

**Cause.** Trips were chosen for a region by each link's mean delay. A few who queue for an arrow, among many who go straight on, seemed to have no reason to take the new road.

**Fix.** A trip's own route is timed by lane group, as a replanning times it. [The audit](../region-audit.md) also asks what the trips outside the region could gain.

**Test.** `drawn::audits::those_who_wait_at_a_far_arrow_are_in_the_region` in the end-to-end tests.

**Cost.** Drawing a region reads the study's tables of lane groups too.
