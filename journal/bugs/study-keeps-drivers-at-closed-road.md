# A study converged with its drivers waiting at a closed road

**How it showed.** A road was shut for an hour, beside an empty detour of 72 s more. The study converged with 1,437 of 1,500 drivers
waiting for it, and `compare` then said that closing the road for good saves time.

**Cause.** A driver who waits for a shut link holds up everyone behind, and the wait is booked on the approach for all turns. By those
times the detour is no faster, and for any one driver in the queue that is true. Only the one at the head could gain, and then the next.
A single such driver is far under a gap of 1%, and costs the others an hour each.

**Fix.** A loading with incidents writes `incident_waits`, which names the drivers at the head of such queues. Replanning judges that
driver as if the links before the incident were empty. If there is then a clearly faster way, it judges all who queued for the link
likewise, and those who pass switch for certain. An iteration with such trips has not converged. Behind a driver who has no other way,
nobody is moved, since nobody would gain. The same holds for a link that is narrowed until it is full. And a link now counts as shut
from a minute before the last moment at which it can be driven to its end, so that no driver switches into the closure.

| the road | vehicle-hours before | after | if all go round |
|---|---|---|---|
| Shut from 07:20 to 08:00 | 781 | 175 | 180 |
| Shut for the hour, 60 m past the fork | 1,303 | 181 | 180 |
| Shut for the hour, with a detour of 500 vehicles an hour | 1,310 | 902 | 1,626 |
| 100 m long, and narrowed to 2% | 1,226 | 108 | 107 |

If that short road is narrowed to 30%, the study still ends at 789. The full road is then faster than the detour, so this is a true
equilibrium, though a poor one for all. [Between the two there was another bug](study-keeps-drivers-at-narrowed-road.md).

**Test.** `drivers_learn_to_go_round_an_incident_whose_queue_blocks_the_way_round` and
`closing_a_road_for_good_does_not_beat_closing_it_for_a_while`, in `crates/cli/tests/end_to_end/closures.rs`.

**Cost.** Studies with incidents have other digests. Moving a whole queue at once can overshoot: with the example town's bridge at half
its capacity, the study takes 49 iterations for 33, and ends at 689 vehicle-hours for 692. Drivers go round for a few minutes before a
closure begins. An unfinished study with incidents that an earlier build began may lack the new table, and then needs `resume --recompute`.

**Tried against it.** Studies of 53 random grids, with one to three busy links shut or narrowed for 40 minutes, never ended with more
hours than with those links shut all day. Four did not converge in 60 iterations, and said so; nor did they before the fix. With no way
round, the study converges at once, and a project that adds one saves 1,293 of 1,475 hours. Closing the fork's road for good still
saves 1 vehicle-hour of 181 against closing it for an hour, which is within the gap.
