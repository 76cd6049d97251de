# With `network.clones`, a project's table changed only a part of the trips

**Who found it.** Independent testing of a planner's tools.

**How it showed.** With two clones half of the change was made, and the surplus was 112 hours for 125.

**The cause.** The table was matched to the compiled file, which has no clones. Only the clones of a sample were refused.

**The fix.** All clones are refused.

**The test.** `test_doubtful_studies_refuse_a_projects_table`.

**The cost.** Such a study must be imported with `--demand-scale`.
