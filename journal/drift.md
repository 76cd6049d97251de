# An interval that allows for not having converged

The rule that this arrives at was last in `211d5a8e`. [The last step](#the-last-step-and-no-fitted-factor) has replaced it.

**Problem.** Closing link 33-24 of Eastern Massachusetts cost 3,645 vehicle-hours [3,608, 3,683] after the default 20 iterations, and 3,442
[3,410, 3,474] after 80. All seeds start from the same study and are equally far from equilibrium, so they agree with each other and are wrong together.
On 30 projects drawn at random in six small towns, that 95% interval covered the answer of 200 iterations 12 times.

## The effect only seemed to settle

The step shrinks whenever the gap rises, and near equilibrium the gap rises by chance in every other iteration. Two cases that share the
smaller of their steps lose it faster still. After 40 iterations it was mostly at its floor of 1/32, and nothing moved because hardly anyone switched.
A test of whether the effect had settled would have passed for the wrong reason. So a comparison's step now stays at 1/4 or more, unless the network has just locked up.

| project | least step | saved after 20 | 40 | 80 | 160 | the project's last gap |
|---|---|---|---|---|---|---|
| Widening 33-24 | 1/32 | 943 | 910 | about 885 | 868 after 120 | 0.30% |
| | **1/4** | 943 | 902 | about 848 | about 795 | 0.14% |
| A bypass in a town | 1/32 | 16 | 20 | 26 | 30 | 1.63% |
| | **1/4** | 27 | 29 | 31 | 32 | 0.23% |

We had feared that a larger step would keep the gap up, and it lowered it in all seven projects that were tried. A study's own floor was left alone, since we had
no time to try that near gridlock.

## Iterate, or widen?

**A wrong guess** was that the error halves when the iterations double, as the gap does. The last change would then be all that is left. But the widening above loses about 50
vehicle-hours in *each* doubling, and shows no sign of stopping at a gap of 0.14%. And the closure turned round: it cost 2,276, then 2,240, and then 2,375. So the margin is on both
sides, and it is the last doubling's change times the doublings that remain to 320 iterations.

These are the same 30 projects. Each rule was worked out from the first iterations of the long comparisons, with the new least step. Widths and errors are relative to the effect plus 0.1% of all travel time.

| rule | covered | median margin | mean error | mean iterations |
|---|---|---|---|---|
| 20 iterations, and the seeds' margin alone | 12 | 0.13 | 0.44 | 20 |
| Iterating until it settles, and the seeds' margin alone | 20 | 0.11 | | 39 |
| 20 iterations, widened by the last change | 24 | 0.24 | 0.44 | 20 |
| 20 iterations, widened by four times that | 29 | 0.59 | 0.44 | 20 |
| Both, stopping as soon as the drift is within its own noise | 29 | 0.37 | 0.20 | 41 |
| **Both, stopping when the drift is small** | 29 | 0.22 | 0.17 | 60 |
| 80 iterations, widened | 30 | 0.23 | 0.15 | 80 |

Iterating alone is not honest, and widening alone is honest but says little. Both together cost three times the iterations of before, on average. Whoever cannot afford that
gives `--iterations 20`, and gets the wide interval. On 57 other projects the four main rules covered 32, 46, 56 and 56; `211d5a8e` has the script and the figures.

## A second look

That rule then did badly on the two projects that we began with. The closure stopped at 40 iterations, just as it turned round, and covered a long run with 4 vehicle-hours to spare.
The widening missed by 2. So we set some variants against all 42 long comparisons that we had by then, before reading any result of the test on other networks.

| the change in one doubling is taken to be | covered | median margin | mean iterations |
|---|---|---|---|
| The last one | 39 | 0.19 | 60 |
| The last one, with a doubling more to go | 40 | 0.23 | 63 |
| **The last one, or half of the one before** | 41 | 0.21 | 64 |
| The last one plus its standard error | 42 | 0.22 | 72 |

The last of these seldom stops before 80. The chosen one has a cost too: a closure whose first jams take long to dissolve gets a wide interval.

## A gain that drivers are slow to find

A test with a known answer then failed. A new road saves each of 600 trips one minute in thirty, which is 10 vehicle-hours, and 80 iterations found 3.8. There were two reasons.

- The base had a gap of zero, which never falls, so its step never grew and held the project's back. A case in which nobody switches now has no say.
- A trip's chance to switch goes with the share that it saves. For a very small share the effect grows in a straight line for thousands of iterations, and no multiple of the
  drift covers it, nor would a long comparison show it. But the gap does: it is the time that drivers could still save. So the margin is at least the difference of that time between the cases.

In such a case the verdict is often "too uncertain to call", with a warning, although the sign is plain. A rule of switching that finds small gains sooner would be the real cure.

## Before and after the rules

These are the cases that showed the faults, and that the rules were partly fitted to. They are on Eastern Massachusetts after `assign --gap 2%`, in vehicle-hours.
The figures of before are of a model in which [a trip's last link had no capacity](last-link.md), so they differ for that reason too.

| project | before | before, with 80 iterations | now | now, with 200 iterations |
|---|---|---|---|---|
| Closing 33-24 costs | 3,645 [3,608, 3,683] | 3,442 | 2,317 [2,165, 2,468] | 2,381 |
| A lane on 33-24 saves | 841 [832, 849] | | 805 [753, 856] | 763 |
| … on a sample of 10% | 248 [222, 275] | | 890 [623, 1,156] | |
| Cutting 3-2 to 50 an hour costs | 0 [0, 0] | | 13,968 [13,564, 14,372] | |

## The last step, and no fitted factor

That rule was fitted before the steps [were annealed](annealing.md), and it let a large study stop after ten iterations. Closing 411-410 of Chicago Sketch then costs 810 hours. It costs 1,440 after 24, 1,690 after 48 and 1,681 after 80.
A fixed step of 10 settled no sooner, and one of 40 later.

So a comparison now begins with 20, and the interval is extended by the last step alone, on the side to which it points. That holds the limit if a doubling removes half of what is left. For that closure it would
miss at 10 iterations, and holds at 20. The time that drivers could still save stays as a margin on both sides, for the reason above.

A trial proposed 4 seeds and 24 iterations. We kept 5 and 20, which cost the same, since Student's factor is 2.8 for 3.2 and the seeds' default was documented.
One long chain in place of seeds was tried there too: twelve iterations are worth about two independent ones, so an interval from one chain would be 2.4 times too narrow.

## When the steps do not halve

The last step alone takes on trust what the course can show. So where the seeds agree on the last two steps, their ratio is carried on, and where they agree on a change within the averaged iterations, that is too.
Neither widens the interval of an effect whose bias halves, or of one whose steps are only noise.

The rule was written first, and then worked out from 60 drawn projects in 12 small grids, each with 160 iterations under 3 seeds. The seeds' margin was scaled to five. A miss is an interval without the mean of iterations 81 to 160.

| after so many iterations | misses, by the last step alone | by this rule | intervals that it widened |
|---|---|---|---|
| 20 | 5 | 1 | 14 |
| 40 | 0 | 0 | 8 |
| 80 | 0 | 0 | 8 |

Afterwards a ratio of 0.8 or more was taken for 1, since an even creep gives 0.94 over few iterations and was just missed. That changed no count here. At 20 the median half-width rose from 14.5% of the effect to 16.6%. To put the last step on both sides, which is simpler, mended none of the misses that it was tried on. No published network was tried again.
An effect that stands still and then moves cannot be seen by any rule.
