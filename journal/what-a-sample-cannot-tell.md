# What a sample cannot tell goes into its interval

**The problem.** A sample gave two confident answers that were wrong. Clones of 5% of some plans [lost a rush on a bridge](bugs/traffic-elsewhere-hides-a-rush-on-a-bridge.md), and a run of 2%
[found 120 hours of delay for 290](bugs/small-sample-understates-a-blocking-queue.md). Every earlier fix had moved a threshold between a real queue and chance, and so moved the error.

**The rule.** Where the sample can tell, use that. Where it cannot, do not choose: widen the interval by what is in doubt.

## Clones

The bridge's thirty trips in ten minutes are plain to see, but only on the bridge. So each link's trips are now divided into steady spells, by the time at which they pass it.

| option | |
|---|---|
| The likeliest division, with more evidence asked for because links are many | A weaker rush is lost with the same confidence |
| A second comparison on the sharpest clones, as a bound | It doubles the work, and a steady road that saves 3.5 hours would have a bound of 48 |
| **Each seed draws a division by its probability** | Chosen. Links with the same trips make the same draw, so a long road has no more false alarms than a short one |

Each seed is then one population that the sample may have come from. The real one is another, so a verdict on clones has a prediction interval, which is √(*n* + 1) times Student's for *n* seeds.
All seeds share the chance of who was sampled, so the margin that `--sample-only` has for that is added too.

**That still missed.** Populations with rushes of 0 to 600 trips on a steady flow were drawn, and 5% of each was sampled at random. Without that last margin the interval held the truth in 9 of 20.
With it, it held in 21 of 30 fresh ones. In seven of the nine misses the sample had too few of the rush's 20 or so trips to overload the bridge, and the verdict was `none`, for 5 to 43 hours.

| second round | |
|---|---|
| Each seed resamples the sampled trips | Tried outside `compare`, by importing five resamples of each of 60 drawn bridges at 5%. The interval held the truth in 58, against 43 without, but left out zero in only 3. The mean rose from 122 hours to 147, for a true 78, since chance is counted twice and delay is convex. The seeds would also have different trips, which plans and totals do not allow |
| Odds against a spell that reaches the edge of an empty hour | It kept the rush that begins at 07:02, but a steady flow then overloaded its road by 377 trips of 8,000 at odds of 1 in 300, and by 214 at 1 in 20, where 160 are allowed. Commit `39d78889` has it |
| **A margin for the queues, and no verdict if the interval includes zero** | Chosen |

The old margin took a sampled trip's weight for its own time. But one more vehicle in a queue adds all the time until that ends, so a queue of 50 hours at 5% has a deviation of 20. The new margin sums the squares of those times.
It cannot see a rush that the sample lacks, so an interval that includes zero is never `none`.

Of 129 fresh bridges, at shares of 5% to 25%, 51 got a verdict, and 49 of those held the truth. The two misses said 81 hours for 167 and 106 for 300. The other 78 were withheld, and 4 of their intervals missed.
They are the cases 1000 to 1048 and 2000 to 2079 of `drawn/clones.rs`, and no constant was changed after seeing them. No city was tried. There the margin ignores that drivers go round a queue, so it is probably too wide.

Twelve steady flows that wait for under an hour in truth had a mean of 1.5 hours over five seeds each, and 14 at worst. Two first versions blurred the rush. Changes at whole minutes gave 42 hours for 50.
And to skip a change that lay near the edge of the clock's half hour gave 30 under some seeds.

The odds of a change, 1 in 300 for each minute, were judged and not tuned. A rush that straddles the hour with under five trips on one side loses those.

## Runs, studies and `--sample-only`

Five other sets of rules for the queues had been tried, and even none at all finds only 241 of the 290 hours: a link of 1.6 places cannot block when the real one does. So the figure stays, and gets a margin.

A few headways of each wait are in doubt. Summed over a whole network that would be a wide margin on every ordinary sample, whose hours are right to about 1%. But each link errs by itself, so the links' doubts are added in quadrature.
One bottleneck then has a wide interval, and a city a narrow one. Of 30 drawn bottlenecks at shares from 1% to 25%, 7 were over a tenth out, and the interval held the truth in 29.

At first that interval was only a warning beside the low figure. It now stands in the figure's place. Each total is judged by itself, since a margin that is small beside the hours of travel may be large beside the delay.

## Signals

A sample's cost of a busy signal is [still low](bugs/sample-only-interval-misses-a-signals-cost.md), and its interval still holds the truth. That is this rule already, so nothing was changed.

## The study of an expanded list

Nine samples of 10% of 1,400 trips, whose truth is 210 hours, gave from 116 ± 0.2 to 382 ± 0.8. That margin was only the iterations'.

| option | |
|---|---|
| The verdicts' margin for queues | Not built. It sees only the queues that the sample has, and the lowest samples have none |
| **Each link's counts, raised by their chance, through a fluid queue** | Chosen. It needs no further run, and sees a link that is nearly full |

On one bottleneck of 1,200 an hour, with 800, 1,100, 1,400 and 2,200 trips, eight fresh samples each were drawn at 10% and at 50%. The first version held the truth in 63 of the 64, but its miss was 0 to 170 for 210.
It also missed a sample that was only 1.5 deviations low, by 88 for 93. It had taken the deviation of the sampled count for that of the real one, and had given the first vehicles the capacity of a whole bin.
With both corrected, it held in 63 of 64 fresh samples, and the miss was 0 to 206 for 210. The range is even about the figure, though delay is convex, so its low end may be under the free-flow time. No city was tried.
