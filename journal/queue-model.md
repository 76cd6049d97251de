# The queue model: how few events can a traversal take?

## The problem
The main job has two billion link traversals. The classic event-driven queue model spends three events on each
(ask for entry, leave, enter), some of them with no delay. Keeping a link's queue downstream and its free places
upstream removes the zero delays, and leaves up to three: the arrival, a wake-up when the vehicle may go, and the
credit for its place. Every event is also a state copy, a history entry and perhaps a message.

## What was done
**Book the exit on arrival.** If the next link is under half full, the time of leaving follows from the headway,
the signal and the incidents, all known in advance. The vehicle is sent on at once with that delay added. The limit
of a half is there because a booked vehicle takes its next place early: without it, vehicles waiting at a red light
could take every place on a short link from those who have green. That was reasoned, not tried.

**Return places in batches.** A vehicle carries one bit that says whether its link was over half full when it
entered. While that is clear and there is no queue, the downstream end keeps freed places until it has a quarter of
the storage. A batch is timed to arrive when its first place would have in a stream at capacity. Timed by its last
place it would, on paper, stall such a stream once for a quarter of the storage.

**Keep timers few.** An intersection has one timer for its next departure, one for the bin if it has had traffic in
it, and one alarm for each approach that is blocked, which serves all its vehicles in turn.

The events of the main job, 1.167 for each of 2,022,793,769 traversals:

| arrivals | credits | departures | bin ends | wake-ups | counts put off to the next bin | alarms |
|---|---|---|---|---|---|---|
| 2,022.8M | 242.1M | 40.0M | 39.1M | 12.5M | 4.1M | 0.7M |

## What batching costs
The loser is still there, as `queues.batch_credits = false`. The second case is the main job's city with only the
downtown hot spot (3.52M trips), so that most of it is congested.

| | events | mean delay | 99th percentile | link-bins with a queue of 20 or more | forced |
|---|---|---|---|---|---|
| `small.toml`, batched | 7.23M | 151.6 s | 2,173 s | 883 | 299 |
| `small.toml`, single | 12.76M | 151.7 s | 2,172 s | 880 | 298 |
| downtown, batched | 241.5M | 597.1 s | 4,953 s | 65,958 | 17,930 |
| downtown, single | 379.6M | 596.4 s | 4,938 s | 65,972 | 17,517 |

The hand calculations run both ways with the same tolerances. Delay at a bottleneck, a signal's throughput and the
restart wave after a closure are exact to the millisecond or the vehicle in both, and a queue grows backwards within
0.3% of its shock speed. So batching is the default.

## Smaller choices
- **Merging** is self-clocked fair queueing. First come, first served would let a side street take every other place
  from a freeway, and a weighted draw can starve an approach until it is forced. A test holds it to 3:1.
- **Output must not steer traffic.** The simple way to count a booked vehicle in the right bin is not to book across
  a bin's end, but then `output.bin` changes the trips. Such a vehicle is booked anyway and counted by an extra event,
  0.2% of all. The `events` table uses the same event.
- **Times in cells are 32 bits and wrap**, so that an event is 32 bytes and a cell 16. They are only ever compared
  with the present, so a run may start or end past 2^32 ms.

## Known limits
- Nothing is booked past `end`, so that the closing rows add up. The last 90 s of a run can therefore differ slightly
  from the same seconds of a longer one.
- A closure is absolute, but the full links behind it are not, so a long one packs them by forced releases.
