# `verify` found a difference in a run that was resumed meanwhile

It listed a stopped run's tail at the start and read it at the end, when `resume` had removed it.

It now reads the tail at the start, and looks again if the summary changed while it did. The test is
`verify_is_not_misled_by_a_run_that_is_resumed_meanwhile`.

**Tried against it.** It passed the stopped and killed folders of `bd93a2d`. A read error and a later version [were still called
differences](verify-takes-a-read-error-for-a-difference.md).
