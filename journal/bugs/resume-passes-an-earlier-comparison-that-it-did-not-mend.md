# `resume` passed an earlier comparison that it had not mended

**Found by** independent testing of the operator's tools.

**How it showed.** A table of a finished comparison or ranking of `9ef12375` was damaged or missing. `verify` advised `resume`, which exited with 0 and left it so. If all of `base/` was missing, `resume` blamed a run that had been discarded on purpose.

**Cause.** Another build's runs are not gone through again, so nothing wrote those tables, and nothing checked them either.

**Fix.** `earlier_work::check_outputs` checks them as `verify` does. `resume` exits with 3, names the file, and advises a copy or `--recompute`. That advice failed in turn if `base/` had lost its inputs, which were the only proof that it was the chain's own. The run that its `run.json` names now proves that too.

**Test.** `crates/cli/tests/end_to_end/earlier_work.rs`.

**Cost.** Those outputs are read once more. That was not timed.
