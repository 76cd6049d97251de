# Road works keep nested forks from settling

**Found by** independent testing of the planner's tools.

**How it showed.** A link behind two nested forks had half its capacity for 25 minutes. Nine of nine such studies stalled at gaps of 7% to 12%. `9ef12375` converged in all.

**The cause.** A vehicle moved a fork's clock by the headway of the works, and one that turned off took back only the usual headway.

**The fix.** Both go by `clocks_headway_ms`.

**The test** is `so_has_one_with_road_works_behind_nested_forks`.

**The cost.** It changes the rows of studies with incidents or samples at such forks, within the unreleased edition.
