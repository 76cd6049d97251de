# A move of many tiles made a large run crawl

**Who found it.** Runs on a hundred machines. Ten times the main job's city fell to a thousandth of its pace in three tries of three, and the night with 600 agents crawled too.

**How it showed.** GVT gained milliseconds in a round, while the workers that held it had used 30 to 70 MiB of their 512. A cancel and a resumption then finished the run in 20 s.

**The cause.** It was the share for sent events, and a loop of five steps. The first four were measured on one machine, with a log of each retreat. The fifth is inferred from the cluster's counters.

1. A neighbour becomes a stranger after sixteen quiet flushes, which a move brings about. The events that had already gone to it then weighed ten times as much.
2. The sender retreated, but got no relief. Its anti-messages went to the tile's new owner, and the charge stayed under the old one.
3. So its reach was halved down to a few ticks, and grew again by only a quarter in a round. A run goes no faster than its shortest reach.
4. A worker a little over its share retreated only when GVT stood at its next event. So GVT stopped at each such worker in turn.
5. The controller counted all this undoing against the present step, which fell to its floor. More neighbours then fell quiet.

**The fix** is four rules.

| rule | where | its test |
|---|---|---|
| A sent event's weight never rises, and undoing work gives back its charge | `kernel/src/outstanding.rs` | `both_rules_hold_whatever_is_sent_cancelled_weighed_and_committed`, on 500 seeds, and two cases beside it |
| A retreat goes on until the worker is within its share, and no worker waits at its reach while twice the work would fit | `worker/src/budget.rs` | `one_retreat_is_enough_to_go_on`, `a_short_reach_is_given_up_as_soon_as_there_is_room` |
| A pace answers only for undone work within its own window, and for no retreat | `coordinator/src/pace.rs` | `what_a_longer_step_left_behind_does_not_drive_the_step_to_its_floor`, `the_pace_answers_for_no_retreat` |
| A worker over its share waits only if GVT can relieve it before its next event | `worker/src/budget.rs` | `any_other_retreats_before_gvt_has_stopped_at_it` |

The worker's tests are in `testing/simulator/tests/sim/retreats.rs`, and each failed with its rule taken out.

**What each rule gave.** These are single runs on eight noisy cores, with 200,000 intersections and 400 workers of 32 MiB, whose tiles all moved every 8 s.

| | minutes simulated | rounds |
|---|---|---|
| Unchanged | 56 | 911 |
| The first rule | 57 | 756 |
| The first and the third, which was **worse** | 38 | 1,489 |
| The first three, in an early form | 65 | 403 |

In a denser city a move cost 107 and 180 further rounds before, 111 with three rules, and 51 and 35 with all four.
On a hundred machines the large city then finished twice, in 98 and 120 s. The ordinary night took 20.8, 19.9, 19.9 and 17.1 s, alternating with 19.6, 25.5, 21.6 and 19.7 s.

**A wrong guess.** Letting every retreat go on until there was room put a very small worker 2% over its bound, since anti-messages take memory. Only an excess over a share does that now.

**The cost.** About 15% more events were undone under heavy churn. A report has one more number.

**What was left.** A move still cost dozens of rounds. Old neighbours kept a worker's sixteen places, so the new ones got only a stranger's share, and a worker that was a little over its room waited until GVT stopped at it.

**The second fix** replaced the weights, the reach and the second and fourth rules with [one invariant](../first-claim.md). Its tests are in `testing/simulator/tests/sim/collapse.rs` and `retreats.rs`, which replace some of those named above.
