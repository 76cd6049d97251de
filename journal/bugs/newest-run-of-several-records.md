# `status URL` took an older run for the newest

**How it showed.** After a power cut a new record took a run while the only disk with the older runs was away. Once that was back, `status URL`, `follow URL` and
`cancel URL` took one of the older runs.

**The cause.** They took the last in `GET /runs`. A record lists the runs of earlier records as it finds them, and by the numbers of epochs, which may begin again.

**The fix.** If no run is under way they go by the manifests. The last run that was submitted under the present record is the newest. If there is none, records are
ordered as for [`salvage`](salvage-takes-an-old-run.md), and where the manifests do not show the order the command exits with 2 and asks for `--run`. If a manifest
cannot be read, `cancel` refuses, and the others take the last in the list and say that another may be newer.

**The test.** `status_does_not_take_an_older_run_that_was_found_late`, in `crates/cli/tests/cluster/newest_run.rs`.

**The cost.** Up to eight manifests are read, or all of them if the present record has taken no run. In that case a cluster whose runs are from two earlier records
mostly needed `--run`, until [manifests kept their order](salvage-asks-after-power-cuts.md).

The list itself [was put in order later](runs-are-listed-out-of-order.md).

**Tried against it.** With real agents, two runs were submitted under two records. The record was then lost twice more, once with a disk, and the older run was given more copies. `status URL` took the
newer or asked for `--run`, and never took the older. A third run was then taken for the newest, though its coordinator had been killed.
