# The synthetic city's report left out the waits at origins

**How it showed.** A run's worst bottlenecks changed with `output.delays`, which changes no trip. So did a comparison's.

**Cause.** Only `origin_waits` holds [those waits](worst-bottleneck-missed.md), and the main job's digests cover all its tables. They cannot be worked out from the
others. A trip's first link follows from its route, but `trips` has only its whole delay, and `link_stats` only each link's mean over all who left it in a bin.

**Fix.** A run is a function of its scenario. So the report drives a finished run again with `output.delays`, sums the waits, and uses them if the digest of
the events is the run's own. No table or digest changes, and it serves the folders of earlier builds and earlier imports too.

**Test.** `so_are_those_that_were_not_recorded`, in `crates/cli/tests/end_to_end/study_figures.rs`.

**Cost.** The report of such a run takes one sequential run longer, in time and in memory. So it is done only up to 50 million events, which is up to half a minute on a busy machine.

Larger runs and unfinished ones were [mended later](large-city-report-leaves-out-origin-waits.md).

**Tried against it.** Runs of this build, of `79c8876` and of `bd93a2d`, on workers and sequentially, were reported on with an early end, another seed and bin, and `link_stats` alone.
All twelve had just the bottlenecks of a run with `output.delays`, and so had both sides of `--against`. A sample's `final` from `bd93a2d`, which this build drives otherwise,
rightly got no waits. A command of 18 million events on three workers took 19 s, where it had taken 7. [Memory and Ctrl-C broke it](report-drives-a-vast-city-again.md). A stopped run rightly got no waits.
