# Measures read the model's ledger

**The problem.** `measure` worked out who had held up whom from `link_stats`: a volume, a mean time and a longest queue for each link and bin. Five thresholds said when a link
was full, saturated or blocked. Independent testing had it charge an unused side street with 779 of 780 hours, and an empty road with 1,144 of 1,214. The same table knows nothing of
trucks' sizes, of penalties, of waits at origins or of those who are still on the road at the end, so links summed to 224 of the trips' 2,885 hours. The model knew all of it.

**The invariant.** Each figure equals a recount from `events`, and links' delays sum to the trips'.

| Option | Why not, or what it cost |
|---|---|
| Better thresholds | Not tried. An empty link and a blocked one both have no row, so no rule on that table can tell them apart |
| More columns in `link_stats` | The main job's digest covers them, and stored runs lack them |
| A table that every run writes aside | It needs 16 bytes for each approach, a third more cells in a city, in every run and checkpoint. Few runs are ever measured |
| **The same table, found by driving the run again** | Chosen. A run that is not measured pays one test of a flag for each vehicle that leaves a link. Stored runs get the right figures too. `measure` takes as long as `verify` |

The ledger adds no event, so the digest of events proves that the replay is the folder's run. `output.aside_ledger` keeps it as a table, for a run that no one machine could drive.

**Whose delay is it?** Charging a queue to whatever holds up its first vehicle at the moment fails twice. A closure's queue drains with nobody held, and so would be the link's own.
And carrying the cause on until the queue is gone is just the bug of the side street. So once a queue has been held, the model runs a second clock for it: when each vehicle would have
left, with the same arrivals, had no exit refused anyone. The link keeps the wait up to that clock, and the rest is *lateness*.

The reader shares lateness out, so that each link gets what it adds. A vehicle has the lateness of the one before it and its own holds, less the gap between the two.

- A hold is charged to a shut exit. For a full one, it goes to whatever held up that link's end a wave's time earlier, and else to the link.
- A gap during which the link was full is taken from the causes of that, since those who waited upstream are charged with it.
- Any other gap is taken from the most recent cause first. So a link that only lets a queue out gains nothing.

**A wrong guess.** At first a full link always passed the blame on by its lateness. A test then gave a closure of ten minutes, after a saturated bottleneck, 98% of 797 hours,
although 599 were lost without it. Vehicles reach the end of a full link only as fast as they leave it, so its second clock never catches up. Next a link passed the blame on only
while it was being held, and an exit was not charged for holds during which the queue shrank. Judged from one vehicle to the next,
that left a lone closure only 89% of its delay, since departures are uneven. Judged against the mean of the last two minutes, that closure still got 313 hours, and added 197.
On 48 drawn roads with forks, merges and signals, those rules charged a closure with 42% to 118% of what it added, and 6 were out by over 15%. The present ones give 86% to 114%, and 98% to 100% on the 24 with no merge. The test draws 16 other such roads, and one is 8% over.

**What it is not.** The second clock keeps the arrivals that really came. So where two causes lie in one queue, a link's share is not just what removing it would save. A link keeps the queue of a platoon that a closure has sent it, and the waits of those who merge with it. With an origin halfway, one closure got 462 hours of 544.
Only a comparison gives the latter.

**The check.** `crates/cli/tests/end_to_end/recount.rs` draws 40 towns, with trucks, samples, signal plans, penalties, slow hours, a closure and an early end. It recounts each link's
volume, peak hour, load, delay and longest queues from `events` and `trips` alone. It found a slip in the ledger itself: those who stood on a slow link at the end lacked their drive's delay.
