# Two checks could not fail

Both were found by reading.

`what_cannot_fit_is_refused_with_the_figures` was meant to show that no agent dies of a refused run, but compared the process ids that the
rig had stored with themselves. It now asks each agent for its own.

The black-box judge let `salvage` fail in any way once a row was missing, and did not look at one that left no summary. It now demands
exit code 3 in both cases. `test_a_salvage_that_lacks_something_exits_with_3` shows it: nine of its twelve cases failed before.
