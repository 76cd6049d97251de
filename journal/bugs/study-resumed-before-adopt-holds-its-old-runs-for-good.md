# A study that was resumed before `adopt` held its old runs for good

**Who found it.** Independent testing of the operator's tools.

**How it showed.** A cluster was moved during a study, which was resumed before `adopt`. The runs that `adopt` then brought were held, and nothing ever freed them.

**The cause.** The study took "no such run" for "deleted", and forgot the ids.

**The fix.** It keeps the ids of which the cluster has never heard, as `missing` in its record. Each later command that ends the study and reaches the cluster deletes or releases those that have come. An id is forgotten only once its run is known to be deleted or released.

**The test.** `test_a_study_frees_the_runs_that_are_adopted_after_it_has_gone_on_without_them` in `testing/operations/test_adoption.py`.

**The cost.** One request for each such id in each `resume`. It takes one more `resume` after `adopt`, since the cluster cannot know what the study wants.
