# A movement's capacity follows from its lanes and the plan in force

**Problem.** Nine bugs came from stop lines that had no real lanes. Groups were fixed for the day, movements had counts of lanes and no classes, and three places had
different defaults. An evening plan cost a morning 1,022 hours, and stating a default cost 385.

**Choice.** `Rulebook::lane_groups_at` resolves a moment's groups for the queues, the measures and the projects. A link has as many queues as it ever has groups at once.
When the groups change, those who wait are dealt out again in the order in which they came. Movements keep their lane sets and classes, and links the lanes at their ends,
which made `network.bin` version 10. The all-day grouping stays only for earlier editions.

**Options, reasoned about and not built.**

- Leaving vehicles in their old queues at a change would let two queues each drain at the whole link's capacity.
- A queue for each set of lanes that no other movement shares is nearer to the manuals. But the reference says that equal greens make one group.
- The plain union of a group's lanes would give through traffic the flow of a left-turn bay wherever both share a green. So a group is no wider than its link, or its widest movement.
- For a narrow stretch, scaling all groups down until they sum to its capacity starves a busy group beside an idle one. Delaying vehicles where they enter the link would hide
  the queue from routes. So a token bucket at the stop line, as deep as the longest red, holds the groups to the link's capacity.

**Check.** On drawn plans: a saturated group passes exactly its lanes times their flow times its green (40 seeds of three plans), stating a default changes no row (100),
and nobody crosses on red while plans change over standing queues (150).

**Cost.** A link with several groups sends a credit for every vehicle, and a metered one books nobody ahead. Neither was timed.
