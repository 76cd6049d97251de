# The simulator took queued resumptions for a hang

**Who found it.** The simulator's seed 950029344. A second reader confirmed from its narrative that the product was right.

**How it showed.** Another run had lost its manifest. Its owner had five resumptions to give, one at a time, and each was rightly refused after a
patience of 120 s. The checker found the cluster stuck.

**The cause.** Its limit allowed for a stop and two refusals.

**The fix.** Each further refusal of one owner in a calm cluster adds one patience to the limit. Counting a refusal as progress would have allowed 510
s for each.

**The test.** The case `resumptions-wait-in-turn`, aimed by hand, which fails with the old checker. So does the planted bug
`refuse-after-twice-the-patience` with the new one.

**The cost.** None.
