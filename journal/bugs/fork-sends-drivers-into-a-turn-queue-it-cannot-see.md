# A fork sends drivers into a turn queue it cannot see

**Found by** independent testing of studies and verdicts. A signal cost 1,660 hours for about 56.

**Cause.** One clock, that of the main lane group, stood for all the queues of a link. The gap left out everyone whom that misled.

**Fix.** A way ends before such a link, unless that is its first. The signal now costs 62 hours. Edition 5 has the change, and [its gap counts every trip](../honest-gap.md).

**Test.** `drawn::true_gaps` in the end-to-end tests draws forks of this kind. Those with a plan on a way still fail it.

**Cost.** A new edition.
