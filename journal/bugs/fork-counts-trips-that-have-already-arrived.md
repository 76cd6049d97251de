# A fork counts trips that have already arrived

**Found by** independent testing of studies and verdicts. A study converged with 348 drivers on a way that had room for 900, and a third lane saved 25.8 hours for 58.9.

**Cause.** A vehicle advanced the clocks of all a way's links, even if its trip ended before them. The gap left out everyone whom that misled.

**Fix.** It advances only those of the links that it drives. Edition 5 has the change, and [its gap counts every trip](../honest-gap.md).

**Test.** `drawn::true_gaps` in the end-to-end tests draws forks of this kind.

**Cost.** A new edition.
