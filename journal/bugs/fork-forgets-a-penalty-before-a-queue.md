# A fork forgets a penalty before a queue

**Found by** independent testing of studies and verdicts. A turn penalty cost 23.7 hours for 3.7.

**Cause.** The clocks left penalties out, so a queue behind one seemed to clear too soon. The gap left out everyone whom that misled.

**Fix.** The clocks ask the rulebook for each turn's penalty. Edition 5 has the change, and [its gap counts every trip](../honest-gap.md).

**Test.** `drawn::true_gaps` in the end-to-end tests draws forks of this kind.

**Cost.** A new edition.
