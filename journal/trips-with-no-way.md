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
| Only those with no lawful way wait, off the road, and then turn one by one | [Built, and undone](bugs/ban-that-a-queue-runs-into-gets-no-verdict.md) |

Only the last of each table was built.

## The second try at bans

**The rule.** A driver who meets a ban loses the least time that keeping the law could cost. The first try asked only whether a lawful way existed. This one asks the router, which can now price a wait.

| what the first try got wrong | now |
|---|---|
| Drivers waited until 18:00 beside a way that opened at 09:00 | A trip with no lawful route gets the cheapest with waits. In the loading, nobody loses more than the quickest lawful way would take |
| A ban that was made endless saved hours | If anyone waits, any difference in the trips that cannot wait withholds the verdict |
| Waits in the base took a widening's saving from 486 hours to 612, with no warning | The saving is still 612, since 13 trucks do wait. The study now has those waits too, and the verdict warns of them |

Six drawn bans at one bottleneck cost what a calculation by hand says, to within 0.5%. Two ways cost 421 hours for 420.

**A wrong guess.** The quickest lawful way was at first sought only from where the driver stands. On a one-way street with a ban until 18:00, that gave 480 hours for 350, which fits about 14 drivers a day who misjudge by a minute and are trapped.
No real driver would take that risk daily. So the loss is also bounded by setting out again, by a way that is not itself about to be banned.

**Not built.** Pricing waits in every search would put a few trips' hours into every gap of a network with timed bans. And no route sees the queue in which those who have waited then leave, so they change ways only to save five minutes.
Those who wait hold up nobody, and are left out of the gap.
