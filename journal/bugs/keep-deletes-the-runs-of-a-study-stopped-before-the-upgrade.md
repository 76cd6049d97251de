# `--keep` deleted the runs of a study that an earlier release left stopped

**Who found it.** Independent testing of clients.

**How it showed.** A study of `9ef12375` was left stopped for longer than `--keep` after the upgrade. Its finished runs were deleted, and `resume`
asked for `--recompute`, which gives the same results.

**The cause.** Only the setting `held` spared a run, and that release never set it.

**The options.** Sparing every run of an earlier release would turn `--keep` off for them. Sparing those beside an unfinished run misses a study that
stopped between two. Reading the scenarios for the ids that they name misses a study's first run. We had thought that no manifest tells a study's run
from another, which was wrong: it lists the tables. In the town's studies by three releases, every run but `final` begins with `plans` and
`long_routes`, or with `link_delays` and `origin_waits`. An ordinary run begins with the tables that it chose, even if it records delays.

**The fix.** A new manifest notes `could_be_held`. A run without that, and with such tables, does not age until a hold on it has been placed and ended,
which its study does when `resume` brings it to its end or finds it there. An earlier release's run with no manifest in reach waits too.
Of a study's other runs, `final` was always made again if it had gone. A calibration's count has ordinary tables, and is fetched at once. If it is the
last of an earlier release's runs and has gone, it is now made again from its inputs. An earlier release's comparison starts again in any case.

**The test.** `test_keep_spares_an_earlier_releases_study_until_it_has_finished_and_no_other_run` in `testing/operations/test_chains.py`.

**The cost.** A study that an earlier release finished keeps about three runs until it is resumed once, or they are deleted: no agent can tell it from one
that was killed just before its end. That `resume` waits for its cluster, and warns if it is gone. An earlier release's run with `output.tables = []` and
`output.delays` is spared wrongly. Chains of another program's own models are not recognised.
