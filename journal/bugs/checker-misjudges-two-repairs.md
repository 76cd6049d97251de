# The simulator's checker demanded more of repairs than is promised

[The second reading](../replaced-tests.md) judges both changes.

In seed 91004566, 35 runs needed repair while another was at work. They got it at one a second, as [promised](../../docs/reference/guarantees.md#2-saved-results-stay-saved), but the checker
allowed 20 s for all. It now adds a second for each further run that it saw waiting beside one at work. The kept case is `many-repairs-beside-a-run`.

In seed 91001361 a run waited for another build. Its manifest and pieces [were copied](manifest-waits-on-one-copy.md) to a new machine, but the checker counted only the machines
that the manifest names. While a run lacks a piece or a build, and is not stopped or is being resumed, it now counts every disk, as the run's next try does.
The kept case is `waiting-run-has-copies-that-nothing-names`.
