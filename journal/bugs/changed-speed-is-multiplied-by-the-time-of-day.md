# A project's speed was multiplied by that of the hour

**Found by.** Independent testing of verdicts.

**How it showed.** Raising 30 km/h to 40 was driven at 20, and cost 100 hours where it saves 50.

**Cause.** The change became a factor on the all-day figure, beside the imported factors.

**Fix.** The edit is made to the link in force in each spell of its hours, and replaces the variations there.

**Test.** `a_projects_speed_replaces_that_of_the_hour`, in `crates/cli/tests/end_to_end/rules_in_force.rs`.

**Cost.** None.
