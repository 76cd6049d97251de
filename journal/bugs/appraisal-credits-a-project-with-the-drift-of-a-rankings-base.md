# A project that changed nothing got a ratio of 7.98

**Who found it.** Independent testing of rankings and of work that goes on from them.

**How it showed.** Two other projects were ranked beside it. A lane's ratio rose from 0.87 to 1.07 in the same way.

**The cause.** A ranking's distances came from the shared base's last loading. That was iteration 80, and the project's was 20. All seeds drift alike, so no margin covered it.

**The fix.** `Driven::pairs` is the one place that pairs loadings, and takes both at the verdict's iteration. The shared base keeps its runs at each stage. `appraise` gives no ratio from such distances in a ranking of release 0.7. See [the entry on sound ratios](../sound-ratios.md).

**The test.** `test_a_ranked_project_is_appraised_as_its_own_comparison_is`, on drawn grids with an idle project and one that never settles. `test_what_release_0_7_got_wrong_has_no_ratio` opens a stored one.

**The cost.** For each seed, a ranking keeps one more set of routes and times, and drives one more loading, for each stage that the base has passed.
