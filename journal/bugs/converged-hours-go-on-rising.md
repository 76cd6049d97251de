# A converged study's hours go on rising

This was mended by [a margin on the hours](../settling.md). They still rise, but the study no longer calls them converged, and says how far they may go.

**Who found it.** The project's own trials on published networks.

**How it shows.** Sioux Falls at half its demand converged in 12 iterations with 42,074 hours. It had 43,409 after 40, and about 44,600 from 100 to 120, at a gap of 0.2%.
Since forks [count all who are ahead](../counted-ways.md), it rises much as before but stops one iteration sooner, with 41,090. At 0.3 and 0.4 of the demand the hours stay within 1%.

**The cause.** Each iteration then adds about 0.2%, which the rule takes for steady.

**What was tried.** The first three were worked out from that long study.

| trial | result |
|---|---|
| The hours must stay within the goal over the last third of the iterations | It stops in a lull, after 16, with 41,962 |
| Within twice the goal over the last half | It stops with about 42,300, which is still 5% short |
| Within the goal over the last half | It does not converge in the default 60 |
| A step of 20 up to iteration 16, and then less | 41,258 at 16, and 42,128 at 22. So the drift is no faster |

**The test.** `a_lull_in_hours_that_go_on_rising_is_not_level`, and `benchmarks/verdicts/settling.py`.
