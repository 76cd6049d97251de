# A fork misses trips that start along a way

**Found by** independent testing of studies and verdicts. A study of six plain links converged at 268 vehicle-hours for 218.

**Cause.** Only those who joined a way at a junction told its fork. The gap left out everyone whom that misled.

**Fix.** A trip that starts along a way tells the fork too, with one more event. Edition 5 has the change, and [its gap counts every trip](../honest-gap.md).

**Test.** `drawn::true_gaps` in the end-to-end tests draws forks of this kind.

**Cost.** A new edition.
