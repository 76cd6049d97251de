# `verify` called a salvaged run of an earlier release's study different

**Found by** independent testing of the operator's tools.

**How it showed.** It exited with 4 for the intact admissions, replannings and loadings of a study by release 0.6.

**Cause.** Release 0.7 changed those runs with no new edition. A study's folder notes its method, but a single run does not.

**Fix.** A model's hooks can say that a run may be unrepeatable. Traffic's do for those runs under an edition before 6. If such a run's files are as they were written and its rows differ, `verify` says that it is not verified, and exits with 1. The old method was not brought back, since that code would serve nothing else.

**Test.** `test_an_earlier_releases_client_is_refused_early_and_its_salvaged_runs_are_not_called_wrong`, in `testing/operations/test_chains.py`.

**Cost.** A wrong row in such a run is not told from the other method's.
