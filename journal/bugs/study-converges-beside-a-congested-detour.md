# A study converged too high where both ways of a fork were congested

**How it showed.** An incident leaves a short link and a narrow detour just enough room between them. The study converged at 242
vehicle-hours, 60 iterations reached 175, and drivers who each knew the faster way would take 101.

**Cause.** The queue formed in the minutes in which the incident begins and ends, and the busy road never lost it. Means over five minutes blur both edges,
so the link looked fast there. And [the driver at the head](study-converges-behind-a-short-bottleneck.md) was charged with a full link's time at its usual
capacity, which is seconds. Without an incident, a run of drivers for the full link starves the detour, so that the one at the head would find it emptier than its mean says.

**Fix.** A full link's time follows the capacity that incidents leave it from the moment of entering. And the driver at the head finds the fork's other ways
drained for as long as the full link takes to free a place. The study ends at 106 hours.

| of 240 forks that were drawn after the first of those | converged over 25% too high | ended that high |
|---|---|---|
| Before | 26 | 69 |
| With the incident's capacity, and [the other full links](study-stays-at-two-short-bottlenecks.md) | 4 | 20 |
| And the drained ways | 0 | 21 |

The measure is a separate calculation of the same queues, in which each driver in turn takes the way that is really faster. Those that still end high say that they did
not converge, and [most have several bottlenecks](study-stays-at-two-short-bottlenecks.md). A table of the very drivers who found a link full was tried too. It did worse than the means, and was dropped.

**Test.** `no_queue_is_left_from_the_minutes_in_which_an_incident_begins_and_ends` and
`a_study_does_not_converge_with_a_queue_before_two_ways_that_starve_each_other`, in `crates/cli/tests/end_to_end/closures.rs`.

**Cost.** Studies with such a queue have other digests, and more of them say that they did not converge though their total is right, as this one does: of the 240, 58 converge where 95 did.
Ten end over a fifth below the measure, where seven did, and eight of those say that they did not converge. In those that were looked at, the full link and the detour take within a few seconds of each other.
Lima at three times its demand, Anaheim, Barcelona, Winnipeg, Eastern Massachusetts and Sioux Falls have the digests that they had.

**Tried against it.** Only those forks, on which the drained ways were chosen, and 120 on which the rest was.

**Tried against it again.** Someone else drew 150 forks from other lengths, capacities and seeds, with the same measure. `bd93a2d`, `04323e0` and this rule converged in 119, 117 and 112. They did so over a quarter too high
in 36, 6 and 3, and ended that high in 58, 8 and 5. Of the eleven that converged before and no longer do, nine end nearer the measure, or within 2% of it. [Those three are new](study-converges-beside-a-third-way.md).
One fork, whose full link and detour take within a second of each other, ends at 86 hours for 1,007, and says that it did not converge. `04323e0` converged there at 180.
The whole of Gold Coast and of `equil` have the digests that `04323e0` gives. Berlin-Center and DTALite's Chicago take the iterations and hours that `bd93a2d` does. The guide's figures for Lima came out again.
