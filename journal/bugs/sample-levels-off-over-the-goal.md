# A sample's study no longer converges where it did (open)

**How it showed.** These are five seeds of each. All the trips converge, at 14,591 vehicle-hours in Winnipeg and 22,037 in Barcelona.

| | `bd93a2d` | `04323e0` | now | the gap now | hours against the whole's, at `04323e0` and now |
|---|---|---|---|---|---|
| Winnipeg at 10% | 5 converge | 5 | 0 | 1.1% to 1.4% | −0.4%, +0.7% |
| Barcelona at 2% | 3 | 3 | 0 | 1.6% to 2.4% | −0.4%, +1.2% |
| Eastern Massachusetts at 2% | 5 | 5 | 5 | under 1% | |

**Cause.** [A real queue repays its saved headways](sample-understates-a-benefit.md). With `queues.edition=3` the first seed of each has the very digest that `04323e0` gives, so the rules for full links have no part in it.
Repaying makes a link's delay jump by over two headways once its queue has lasted, which probably leaves drivers no even split to settle on.

**What was tried.** Each of these had two seeds. With none did Barcelona converge, and each brings some of the bias back.

| repaying | Winnipeg converges | the worst junction's error at 10% | at 5% |
|---|---|---|---|
| As now | 0 | −6% | −21% |
| A tenth of a headway at a time | 1 | −8% | −30% |
| After twelve long waits | 1 | −7% | −28% |
| 1.2 headways in all | 2 | −18% | −35% |

**Why it stays.** The bug that it mends was worse: a benefit that was up to 23% too small at 10%, and 46% at 5%.
These studies say that they did not converge, and their hours are within 2% of the whole's. They take all 60 iterations, unless `--gap` allows more.

**Test.** `testing/known-bugs/traffic/sample-levels-off-over-the-goal` shows it on a generated town, and is expected to fail.
