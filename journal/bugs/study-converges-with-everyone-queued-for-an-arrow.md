# A study converges with everyone queued for an arrow

**Found by** independent testing of studies and verdicts. 1,200 drivers waited an hour for an arrow beside an empty road. The signal was said to cost 1,208 hours, and no equilibrium costs over 23.

**Cause.** One lane group's queue was charged to every turn of its link.

**Fix.** [Each turn has its own group's queue](../turn-by-turn.md), in the search, in the forecast and at a fork.

**Test.** `drawn::true_gaps` in the end-to-end tests draws such arrows.

**Cost.** A row in each of a study's loadings for each vehicle that waits on a link with several lane groups.
