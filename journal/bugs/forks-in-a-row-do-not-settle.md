# Forks in a row do not settle

Such a study now [ends on level hours](../settling.md), which an oracle bears out, and states its gap. The gap itself is as it was.

**Who found it.** `benchmarks/verdicts/tangles.py`.

**How it shows.** About a third of those studies do not converge, and say so.

**What was tried.** Forks now [count all who are ahead](../counted-ways.md), also through other forks. That more than halved the mean true gap of 40 tangles, but only one more converged. The test's case ends at a gap of 2.33%.
A fork still cannot know where those ahead will turn at the next, nor who will come to a merge from elsewhere. That may be the rest.

**The test.** `forks_in_a_row_with_narrow_merges_end_on_level_hours`.
