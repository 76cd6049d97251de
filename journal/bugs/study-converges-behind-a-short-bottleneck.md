# A study converged with its drivers waiting at a short bottleneck

**How it showed.** A link of 60 m that passes 180 vehicles an hour lies beside an empty detour. The study converged at once with 1,931
vehicle-hours, where going round takes 106. A first fix moved all who had been held for two minutes before a free way round that saved 3 s.
It left 184 hours for 108 behind a link of 100 m, and random forks then showed up to 25 times the right figure where the saving was smaller.

**Cause.** Whoever waits at a fork for a full link holds up both its ways alike. So the link times show only the seconds that the other way
would save after the fork, and neither the gap nor the rule of switching sees the queue. They hide even some of those seconds. The wait for
a place is booked on the approach, and a link that drains in every gap of its traffic has a mean time below what its blockers meet.

**Fix.** `spillback.rs` judges each driver as the one at the head of the queue, who finds the link full and waits for a place. If another way
is then faster, the queue is charged to that driver's turn, with what it leaves behind for those who follow. An iteration has not converged
while such time is over 2% of all, and over three times the gap. From then on it counts towards a driver's saving, so drivers leave a few at a time,
and come back more slowly. If the full link is still the faster, nothing changes: that queue is an equilibrium, though a poor one.

| forks | converged over 25% too high, before | after | ended that high, before | after |
|---|---|---|---|---|
| 108 with an empty detour that is 2% to 40% faster than the full link | 68 | 0 | 68 | 0 |
| 72 with an incident, and a detour about as narrow | 38 | 0 | 51 | 2 |
| 24 where a brief queue holds up an hour of other traffic | | 0 | 18 | 0 |
| 200 of many kinds, 194 of them drawn after all but one threshold was chosen | 47 | 5 | 59 | 15 |

The measure is what results if each driver in turn takes the way that is really faster, or in the third row if all go round.
[Those five were mended later](study-converges-beside-a-congested-detour.md). Each part of the rule was needed. Without the wait for a place,
a fork still converged at 16 times its hours. Without what is left behind, the third row did at 3 times. And with one step for leaving and for
coming back, a comparison swung between 105 and 620 hours.

**Test.** `drivers_learn_to_go_round_a_full_link_that_is_hardly_slower`, `a_few_drivers_go_round_whose_queue_holds_up_others_for_an_hour`
and `so_they_do_if_it_was_built_narrow_or_a_project_narrows_it`, in `crates/cli/tests/end_to_end/closures.rs`.
`they_stay_in_the_queue_if_the_full_link_is_still_the_faster` guards the other side.

**Cost.** Studies with such a queue have other digests. Many end near the right total with a gap of a few percent, and say that they did not
converge: 84 of the first row, and the link of 100 m too, which ends at 105 hours. On the published networks the share falls with the gap, and
this rule leaves their studies as they were. Fifteen were compared, and the GMNS form of Chicago was not. Chicago Sketch comes nearest, with 1.9% at a gap of 1.9%: a limit of once the gap caught it, and cost it 12 iterations. Replanning holds 12 more bytes for each link, and searches once more for a
sampled trip that queued before a full link. Its total `held_ms` counts as 0 where an earlier build left none.

**Tried against it.** By the first fix's breaker: seven studies of the example that `bd93a2d` left unfinished, five of them in a replanning, were resumed to the digest that
both builds give. A study with an incident [could not be resumed](earlier-study-with-incidents-never-resumes.md), for another reason.

The present rule met ten fresh forks: an approach of three links, one or two wide stubs before the neck, two forks in a row, a fork at the origin, a neck as the last link, two origins,
samples of a half and a tenth, and two necks side by side. Nine ended within 16% of the hours of going round, though only one of them said that it had converged. The half sample got worse, from 112 to 124 for 108.
`compare` found that narrowing a link of 100 m costs 31 ± 15 hours, and closing it 30.
[The last ended at 7.6 times](study-stays-at-two-short-bottlenecks.md). Resuming the finished studies of `79c8876` [broke them](resume-undoes-an-earlier-study.md).
The guide's lines for Lima are unchanged.
