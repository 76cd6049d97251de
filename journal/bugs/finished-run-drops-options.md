# Options that came too late, or could do nothing, were dropped

**How it showed.** `resume --copies 3` of a finished run exited with 0, and the cluster answered 204, but the run kept two copies. In seed 86003828 a run was
resumed with more copies, took up a finished checkpoint from before that, and went back to the old number. All commands' options were then read for more:

- `resume` of a finished folder looked at no option that tunes a run, so it took `--trace`, a budget that is too small, and `--workers 2` for a sequential run.
- A study that was resumed with other `--copies` gave them only to its later runs.
- `status`, `follow`, `cancel` and `runs` dropped `--cluster` beside the folder of a run that is not on one.
- Given a run's URL and `--run` for another, they dropped the first, so `cancel` could stop the wrong one of the two.
- `--lead` did nothing under `--pacing lock-step` or `off`, and nor did an agent's `--etcd-name` without `--etcd`.

**The cause.** The coordinator gave new settings only to a run with work to do, and `resume` returned as soon as it found the folder whole.

**The fix.** A finished run takes the copies that it is resumed with, and the answer waits until they are made. `resume` passes that on for a finished folder,
and for the runs that agents keep of a study, and records the number only afterwards. The rest are refused with exit code 2, and so is a new `--copies` for
finished local work. An option that equals the run's own, or only tunes work of which none is left, is still taken, so a script can repeat its command.
So are `--wait`, `--credentials` and `--runs-at-once` where there is no cluster, since nothing can come of them.

**The tests.** Those of `crates/cli/tests/end_to_end/late_options.rs`, `doubtful_lines_are_refused` for the agent,
`a_finished_run_takes_the_copies_that_it_is_resumed_with` in the simulator, and the kept case `resumed-with-more-copies-into-a-finish`. The simulator's
checker no longer excuses a finished run from the copies that were acknowledged.

**The cost.** `chain-record.json` has a new key, `has_finished`. A study that an earlier build finished lacks it until it has been resumed once.

**Tried against it.** Eight options were given to a sequential `run`, `assign` and `compare`, and to `resume` of a finished sequential run, sequential study and local run. Each was taken or refused
as is said above. `cancel` refused a URL and a `--run` that differ. `--copies` was not tried.
