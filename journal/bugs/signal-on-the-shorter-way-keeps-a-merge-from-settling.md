# Two ways that merge did not settle

**Who found it.** Independent testing of traffic.

**How it showed.** With a signal on the shorter way, the gap stayed at 4.85%. It is now 0.07%. Most merges into a narrow link did the same with no signal.

**The cause.** A fork left out the vehicles that were still driving towards a queue.

**The fix.** [It counts them](../counted-ways.md).

**The test.** `drawn::true_gaps::so_has_one_whose_ways_merge_into_a_narrow_link`.

**The cost.** Such studies have other digests.
