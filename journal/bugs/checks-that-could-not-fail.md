# Four checks could not fail

All were found by reading.

`what_cannot_fit_is_refused_with_the_figures` was meant to show that no agent dies of a refused run, but compared the process ids that the
rig had stored with themselves. It now asks each agent for its own.

The black-box judge let `salvage` fail in any way once a row was missing, and did not look at one that left no summary. It now demands
exit code 3 in both cases. `test_a_salvage_that_lacks_something_exits_with_3` shows it: nine of its twelve cases failed before.

The simulator checked allotments only if the settings that the coordinator sent named no limit on runs at once, so a coordinator could
excuse itself. That limit must now be one that the operator gave. The planted bug `make-up-a-limit` is caught at the third seed.

The simulator allowed 180 s to replace any copy, though a vanished file is to be noticed within 10 s. If that is the only fault, it now
allows 20 s for both. The planted bug `scrub-too-seldom` is caught.

**Tried against it.** A second reader [found all four stricter](../replaced-tests.md#changed-with-the-fixes-of-listed-bugs). The 20 s applied only to a plan
with that one fault, and now apply [after any faults](faults-that-were-never-drawn.md).
