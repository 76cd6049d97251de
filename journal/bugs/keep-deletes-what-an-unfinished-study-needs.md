# `--keep` deleted runs that an unfinished study needed

**Found by** reading the code for the causes of other bugs.

**How it showed.** A study that was stopped for longer than `--keep` lost the inputs of its next run, and had to start again.

**Cause.** The cluster could not tell that anyone still needed a finished run.

**Fix.** A chain submits its runs as `held`, and releases those that are left when it has finished ([ages.md](../ages.md)).

**Test.** `keep_spares_a_studys_runs_until_it_has_finished` in `crates/cli/tests/end_to_end/studies_on_clusters.rs`.

**Cost.** A short epoch for each of the last runs. A study that is given up keeps its runs until they are deleted. Runs that an earlier release finished are not held.
