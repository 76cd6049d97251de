# One damaged manifest made `adopt` fail for good

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Every `adopt` waited in vain for a run to be entered, and `drain` waited for that run.

**The cause.** A run's entry was given only to machines with an intact manifest of it.

**The fix.** Some machine always takes the entry from the old catalog. The cluster then treats the run like any other whose manifest is lost.

**The test.** `test_a_run_whose_only_manifest_is_damaged_is_adopted_all_the_same` in `testing/operations/test_adoption.py`.

**The cost.** None. A run that has neither an intact manifest nor an entry still cannot be adopted.
