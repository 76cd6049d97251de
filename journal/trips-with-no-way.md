# Verdicts on trips that have no way

**The problem.** Two kinds of project got no verdict: one that connects trips which the import skipped, and one whose ban a queue runs into. In each, some trips had no time in one of the two cases.

**The invariant.** A verdict sets the same trips against each other, and each of them is driven lawfully, among all the traffic that its case has.

| For connected trips | |
|---|---|
| Count their hours | Every such road would cost time, the more the more useful it is |
| Give them some long time in the base | The verdict would be that guess |
| One more loading with them, after the iterations | Nobody could avoid their queues, so it overstates the cost |
| **Iterate with them, and leave their own time out of the totals** | Chosen. They are numbered from four thousand million, so a loading tells them without a table. Margins, classes and rankings needed no change |

| For those who meet a ban | |
|---|---|
| Add each one's time until the ban ends | By hand, this misses a fifth of the test's 450 hours: they cannot all leave at once |
| Everyone who meets a ban waits | A driver who misjudged by a minute, and has another way, would lose hours. That noise would go into every verdict with a timed ban |
| They wait on the road, as at a closure | Routes would have to learn of the blockage, and they do not know of its cause |
| Only those with no lawful way wait, off the road, and then turn one by one | [Built, and undone](bugs/ban-that-a-queue-runs-into-gets-no-verdict.md). Such a project still gets no verdict |

Only the last of each table was built.
