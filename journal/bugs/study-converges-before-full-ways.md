# A study misjudges a queue before ways that are all full (open)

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

**Test.** `testing/known-bugs/traffic/study-converges-before-full-ways` and `study-swings-among-three-bottlenecks` are expected to fail.
