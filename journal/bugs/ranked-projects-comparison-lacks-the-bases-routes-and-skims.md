# The comparison of a ranked project lacked the base's routes and skims

**Who found it.** Independent testing of rankings and of work that goes on from them.

**How it showed.** `base/` had no routes, links or skims if another project had taken the base further, and nothing said so.

**The cause.** The ranking had let go of that iteration's loading, and the comparison took it for one that an early release had not kept.

**The fix.** The shared base keeps its runs at each stage.

**The test.** `test_a_ranked_project_is_appraised_as_its_own_comparison_is`, on drawn grids with an idle project and one that never settles.

**The cost.** That of [the ratio of 7.98](appraisal-credits-a-project-with-the-drift-of-a-rankings-base.md).
