# A ranking set a project's distances against a base that had gone further

**Who found it.** Independent testing of a planning office's work.

**How it showed.** A project that changed nothing lost 11,048 in running costs and crashes. Another got 57,231, where its comparison gave 68,279.

**The cause.** That of [the ratio of 7.98](appraisal-credits-a-project-with-the-drift-of-a-rankings-base.md).

**The fix.** The same.

**The test.** `test_a_ranked_project_is_appraised_as_its_own_comparison_is`, on drawn grids with an idle project and one that never settles.

**The cost.** The same.
