# A study misjudges a queue before ways that are all full (partly open)

**How it showed.** An incident narrows a short link. Another short, narrow way is faster than the detour even when it is full, so a queue before the fork belongs to the equilibrium. Drivers who each knew the faster way would take 202 vehicle-hours,
and the study converges at 312. It converged at 278 before [the last fix](study-converges-beside-a-third-way.md). Seven of 405 forks converge 25% to 55% too high, and all are of this kind.
Six more end as high, and say that they did not converge. In those that were looked at, no way is both wide and fast enough to end the queue, and drivers swing. Such a fork has ended at three times the measure.

**Cause.** The queue's length depends on how evenly the drivers for the full ways alternate, since a run for one starves the other. What a driver could save by the other way is too small a share of a trip that is mostly queueing for the gap to show.
And [a way round that is full](study-stays-at-two-short-bottlenecks.md) frees nobody.

**What was tried.** Each of these lets a full way round count.

| it counts | the result |
|---|---|
| As any other | The two bottlenecks on which drivers should stay end at 972 to 1,007 hours for 843 |
| By how much emptier it is than the driver's own link, or than a full one | Five, or two, of 20 hard forks still converge high |
| Not at all, but the next best way that is not full does | Drivers leave the way that really is the fastest: 139 to 177 hours for those 843 |
| By what it saves on the mean time of the driver's own link | None of 25 hard forks converges high, but they swing: one ends at 1,142 for 491, where it converged at 663 |
| So, but it moves drivers a fifth as readily | Of 90 fresh forks none converges high where two do, but eight end high where five do, and the mean error grows from 9% to 12% |

The last trades a wrong verdict for a worse figure, so it was not kept. Bins of five minutes cannot show the order of the drivers, which a cure would need.

**It needs no incident.** Of 150 fresh forks, most with two or three narrow ways and no incident, these converged over 25% too high: 31 at `bd93a2d`, none at `04323e0`, 9 at `442a910`, and 8 after the last fix.
So the wrong verdict came back with the rule that a full way round frees nobody.

**Fix, of the verdict only.** The time that such a way round would stand for is summed apart, as `hemmed_in_ms`. It moves nobody, but over the limits of held time the iteration has not converged, and the study or comparison says why.

| | converged | of those, over 25% too high | all that ended that high |
|---|---|---|---|
| Those 150, before and after | 49, 34 | 8, 0 | 11, 10 |
| Another 150, drawn afterwards | 51, 33 | 7, 1 | 14, 14 |

The first case now ends at 286, and says that it did not converge. The hours are hardly better, so that part is open. So is the one fork that still converges, at 193 for 146: it has just two ways, and only 1% of its time is hemmed in.

**Cost.** Nineteen of the 300 had converged within 25%, and now take all 60 iterations and say that they did not converge. A replanning has one more total, which counts as 0 where an earlier build left none.
Anaheim, Winnipeg, Barcelona, Eastern Massachusetts, Gold Coast, Kelheim, Lima, `equil` and samples of five networks still converge, with 0.3% hemmed in at most, against the limit of 2%. Only its author has tried it.

**Test.** `a_study_does_not_converge_too_high_before_ways_that_are_all_full`, in `crates/cli/tests/end_to_end/closures.rs`.
[Choice at forks](../choice-at-forks.md) has since replaced this rule, and cured the two cases that it left open.
