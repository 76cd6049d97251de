# A fork takes trucks for smaller in road works

**Found by** independent testing of studies and verdicts. Road works cost 25.7 hours for 1.5.

**Cause.** The clocks took a truck's size from the link's usual headway. The gap left out everyone whom that misled.

**Fix.** They use the headway in force, as the queue does. Edition 5 has the change, and [its gap counts every trip](../honest-gap.md).

**Test.** `drawn::true_gaps` in the end-to-end tests draws forks of this kind.

**Cost.** A new edition.
