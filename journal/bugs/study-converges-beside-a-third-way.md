# A study converged too high where an incident lay beside a third, narrow way

**How it showed.** An incident narrows a link of 40 m. Beside it lie a short, narrow way and a wide detour, and going round takes 92 vehicle-hours. Under four seeds the study converged
at 114 to 123, where `04323e0` converged at 92 to 100. It came with [the rule for other full links](study-stays-at-two-short-bottlenecks.md) and [the drained ways](study-converges-beside-a-congested-detour.md).

**Cause.** A link counted as full at half of a full link's delay. But two narrow ways of one fork fill by turns, and each drains while the other blocks the fork. Both had
a little under half, so nobody was held, however long the queue. The same made a starved bottleneck look free, and drivers swung between two of them.

**Fix.** A link also counts as full at a quarter, if the ways of its fork have a half between them. If that shows no way round, the driver looks again with the other links judged singly, as before.
Without the second look, seven of 270 forks converged high where two had. This fork now ends at 90 to 93 under the four seeds. The swinging one ends at 132 to 158 for 131, where it ended at 159 to 275.

| of 405 forks that were drawn after the rule was chosen | converged | over 25% too high | ended that high |
|---|---|---|---|
| Before | 180 | 9 | 25 |
| After | 162 | 7 | 13 |

The measure is a separate calculation in which each driver in turn takes the way that is really faster. Of these forks, 180 have an incident or a neck beside one or two more narrow ways.
The seven, and the swings that remain, are [another bug](study-converges-before-full-ways.md).

An earlier attempt counted only the other links at a quarter, and let a way round have a full link. It failed `they_stay_if_one_of_the_two_is_faster_than_the_detour_even_then`, and the test was right:
under four seeds it ended at 936 to 948 for 843, since it moved drivers to a link that was already full. This rule ends at 877 to 906, and no test was changed.

**Test.** `drivers_learn_to_go_round_an_incident_and_a_third_way_that_fill_by_turns` and `they_do_not_swing_between_two_short_bottlenecks`, in `crates/cli/tests/end_to_end/closures.rs`.

**Cost.** Studies with such a fork have other digests, and fewer say that they converged. Single forks go either way: three ended over a quarter too high that had not, and none of those says that it converged.
Two that had swung at twice the measure now converge a quarter and a third over it. A sampled trip that queued before a full link can take one more search.
The whole of Anaheim, Barcelona, Winnipeg, Eastern Massachusetts, Gold Coast, `equil`, Sioux Falls, both Chicagos and Lima at three times its demand never have more than 54% of the held time that is allowed, so their studies are as they were.

**Tried against it.** Only those forks, by its author.

**Tried against it again,** by someone else. Of 150 fresh forks, 11 ended over a quarter too high where `442a910` had 15, and 8 converged there where it had 9. One went from 106 to 125 for 85, but under eight more seeds
it was no worse: 97 to 119, against 99 to 135. [Most of the eight had no incident](study-converges-before-full-ways.md). One fork with three narrow ways swings at 520 to 1,070 for 384, as at `442a910`, where `bd93a2d` converged at 430 to 470.
Anaheim, Eastern Massachusetts and `equil` have the digests of `442a910`, and they and Lima have the iterations and hours of `bd93a2d`.
