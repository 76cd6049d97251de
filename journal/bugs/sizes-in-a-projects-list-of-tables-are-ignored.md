# The `pce` and `vot` of a project's list of tables were ignored

**Who found it.** Independent testing of a planner's tools.

**How it showed.** A list that tripled the trucks' size gave the same verdict to the digit.

**The cause.** Classes were matched by their names alone.

**The fix.** A stated figure that differs from the study's is refused.

**The test.** `a_list_of_tables_may_not_change_a_class`.

**The cost.** None.
