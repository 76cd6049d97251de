# A study by an earlier release's client failed at its very end on upgraded agents

**Found by** independent testing of the operator's tools.

**How it showed.** Release 0.6's `assign` made every iteration, and then exited with 1, since the parts had another digest than the run.

**Cause.** Release 0.7 took a column out of a replanning's table with no new edition. So the agents made other rows than the client read.

**Fix.** Under an edition before 6, this build's replannings say that they are by the present method, and one that does not is refused. So the old client exits with 2 after its first loading, and is told to upgrade. The new program's `resume` carries on from there. To refuse by the client's release would have refused its plain runs too, which work.

**Test.** `test_an_earlier_releases_client_is_refused_early_and_its_salvaged_runs_are_not_called_wrong`, in `testing/operations/test_chains.py`.

**Cost.** Studies need a client of release 0.7 or later.
