# Making a sample behave like the whole

**Problem.** On Eastern Massachusetts, a lane added to link 33-24 saved 841 vehicle-hours with all the trips, and 248 with a tenth of them.
Kelheim, a real sample of 1%, stayed at a gap of 15% however long it was iterated. These turned out to be two faults with one cause.

## The cause

Chance bunches a few vehicles far more than it does many. So in a sample a small link fills, and blocks others, when the real one has
room. The usual cure, which we had copied, is to scale storage by the share to the power 0.75. At 10% that gives *every* link 1.8 times its
room, long ones too, and the real queues no longer reach the junctions that they block. Much of a widening's benefit is in ending just that.

Flow has the same trouble, and had no cure. At 1%, a street of 600 vehicles an hour lets one out every ten minutes. Two that meet by chance make
a delay that no real driver has, and that no average over five minutes can predict. That was Kelheim's gap, and nearly a quarter of its
vehicle-hours.

## What was tried

There were 22 projects on Eastern Massachusetts, Anaheim, Lima at three times its demand, and Sioux Falls at 0.35 of its own. Twenty were drawn
at random, and the other two widen and close 33-24. Each had 20 iterations, under two seeds for the whole and three for a sample. The error
is the difference from the whole's effect, over that effect plus 0.2% of all travel time. Commit `a330ad2` has each rule behind a key.

| scaling | mean error at 10% | at 2% | widening 33-24 at 10% (whole: 943) | closing it (whole: 2,282) | Lima's hours at 2% (whole: 11,197) |
|---|---|---|---|---|---|
| Storage by the power 0.75, as before | 0.19 | 0.52 | 731 | 2,396 | 14,315 |
| Storage like flow | 0.23 | | 830 | 2,797 | |
| … and origins that merge at the sample's rate | 0.21 | 0.59 | 1,000 | 2,916 | 14,270 |
| … … and `stuck` over the share | 0.25 | 0.67 | 1,013 | 3,631 | 14,168 |
| … … and 1 headway saved up | 0.15 | 0.46 | 962 | 2,443 | 12,036 |
| … … and 2 | 0.16 | 0.30 | 992 | 2,880 | 11,591 |
| … … and 4 | 0.16 | 0.45 | 885 | 2,595 | 11,308 |
| Storage by the power 0.9, and 2 headways | 0.17 | | 779 | 2,453 | |
| Like flow with a deviation to spare, 2 headways | | 0.35 | | | 11,536 |
| **… and `stuck` over the root of the share** | **0.10** | **0.23** | 909 | 2,090 | 11,510 |
| The same with 1 headway | 0.12 | 0.41 | 946 | 2,519 | 12,004 |
| The same with two deviations | | 0.38 | | | 11,492 |

The figures are noisy, and the best of a dozen is flattered by being the best. [The evidence](#the-test-on-other-projects) has other projects and networks.

| headways saved up | Kelheim's gap | its vehicle-hours |
|---|---|---|
| 0 | 14.8% | 43,585 |
| 1 | 2.7% | 35,128 |
| **2** | under 1% | 33,914 |
| 4 | under 1% | 33,727 |

## The choice

**A wrong guess** was that scaling storage like flow would be enough, since it mends the one project that we began with. Over all the projects
it was worse than before. It overstated closures, by 34% on Anaheim at 10% and nearly fourfold on 33-24 at 2%, and at 2% it reported
gridlock on two networks that have none. So the old exponent had a reason, and only its form was wrong. The excess that chance puts on a link grows
with the root of its places, and that is what a link now gets: much for a small one, and little for a long one.

Saving up capacity costs no state. The link's time of last exit is set back by what is left over. Its price is that a real queue is up to two
headways shorter than it should be, which is 36 s for a lane at 10%. Chance lengthens a sample's queues by about as much, so the totals come out
right, but a perfectly even stream shows the bias. A widening that ends the blocking of one junction by such a stream was understated by 14%, and [now is by 1%](bugs/sample-understates-a-benefit.md).

Signals were found by reading, since none of these networks has any. A headway of 20 s let two vehicles through 24 s of green, where the real
flow was 1.2 of them. At 1% a red light cost next to no capacity. This is checked only against a calculation by hand.

No scaling makes a sample exact, so a comparison's interval [is widened for it](../docs/reference/studies.md#the-interval-exactly). A fixed percentage
would not do: effects of thousands of hours were within a tenth, and those of tens were often out by half. The error went with the root of the effect, as that of a count does.

## The largest effects

These are of [the test at `b3e414b`](#the-test-on-other-projects). Here are the vehicle-hours saved by every project that
moved 40 or more. The one miss is the closure in Barcelona, whose effect on all the trips is itself unclear.

| network | project | all the trips | 10% | 2% |
|---|---|---|---|---|
| Barcelona | widen | 43 ± 42 | 38 ± 34 | 22 ± 84 |
| Barcelona | close | 45 ± 223 | −45 ± 44 | −24 ± 142 |
| Winnipeg | narrow | −142 ± 162 | −120 ± 170 | −139 ± 442 |
| Anaheim | close | −496 ± 713 | −222 ± 314 | −352 ± 599 |
| Eastern Massachusetts | widen | 207 ± 5 | 188 ± 103 | 131 ± 211 |
| Eastern Massachusetts | close | −322 ± 26 | −326 ± 133 | −356 ± 360 |
| Town 11 | close | −97 ± 20 | −104 ± 91 | −90 ± 175 |
| Town 13 | close | −143 ± 16 | −99 ± 102 | −50 ± 99 |
| Town 14 | bypass | 62 ± 7 | 59 ± 62 | 46 ± 84 |

## The test on other projects

    benchmarks/verdicts/samples.py networks.txt --work /tmp/samples --draw 2

These are the estimates of `--sample-only`. At commit `b3e414b`, 40 projects were compared on all the trips, on 10% and on 2%, with 3 seeds and 40 iterations. The networks were Barcelona, Winnipeg and
four towns, which the rules were not fitted to, and Anaheim and Eastern Massachusetts. [Every figure is kept](../benchmarks/verdicts/results/samples.csv).

| | 10% | 2% |
|---|---|---|
| The sample's interval covered the whole's effect | 39 of 40 | 40 of 40 |
| The margin for the sample would have done so alone | 31 of 40 | 35 of 40 |
| Median error, in the 17 projects whose effect on all the trips was clear | 9% | 37% |
| Largest error among those | 67% | 12 times the effect |
| Error in the base's vehicle-hours | −6.0% to +1.1% | −3.6% to +5.0% |
| Projects for which the sample said "saves" or "costs" | 5 | 0 |

So the intervals are honest, and they show that a sample settles little about a project on one link. 

A sample can also err in one direction. Where one queue blocks a junction, a fiftieth finds a quarter too few of its hours. A twentieth finds them to within 5%, and a tenth to within 2%.
The other figures for samples were measured without [the rule that makes this so](bugs/sample-understates-a-benefit.md).

None of these networks has signals. A sample finds too little delay at a busy one, and its interval [allows for that](bugs/sample-only-interval-misses-a-signals-cost.md).
