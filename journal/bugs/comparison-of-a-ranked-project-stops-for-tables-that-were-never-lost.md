# The comparison of a ranked project stopped for tables that were never lost

**Who found it.** Independent testing of rankings and of work that goes on from them.

**How it showed.** `compare RANKING` exited with 3 if another project had taken the base further. With elastic demand it never finished.

**The cause.** The ranking had let go of the base's routes, times and response at that project's last iteration.

**The fix.** The shared base keeps them at each stage, so they are taken over.

**The test.** `test_a_ranked_project_is_appraised_as_its_own_comparison_is`, on drawn grids with an idle project and one that never settles.

**The cost.** That of [the ratio of 7.98](appraisal-credits-a-project-with-the-drift-of-a-rankings-base.md).
