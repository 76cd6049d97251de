# What became of the leads

The review of `bd93a2d` left leads that had no reproducer: things seen once, things found by reading, limits that the journal had admitted, and checks that could not
see a bug. Each was to be confirmed and fixed, or shown to be no bug. A lead's file names its test, and says if anything is left.

## Seen once or twice

| lead | see |
|---|---|
| A flipped bit in `final/scenario-files.bin` panics `verify` | [damaged-inputs-of-a-studys-run-panic](bugs/damaged-inputs-of-a-studys-run-panic.md) |
| Python accepts a changed label that has no checksum | [python-trusts-a-label-with-no-checksum](bugs/python-trusts-a-label-with-no-checksum.md) |
| `links()` fails in a folder whose name has a `!` | [python-links-fail-in-a-folder-with-an-exclamation-mark](bugs/python-links-fail-in-a-folder-with-an-exclamation-mark.md) |
| The unquoted id `1_2` is read as 12 | Mended. A number keeps its spelling, and the test of toll roads names its links so |
| `cancel DIR --run OTHER` cancels the folder's run | [delete-takes-folder-for-id](bugs/delete-takes-folder-for-id.md) |
| `resume` replaces a part of an unknown version | [resume-overwrites-later-study](bugs/resume-overwrites-later-study.md) |
| A kill loses `--counts` | [kill-loses-the-counts](bugs/kill-loses-the-counts.md) |
| A full disk gives exit code 1 | [full-disk-exits-with-1](bugs/full-disk-exits-with-1.md) |
| Commands panic on a closed output | [closed-output-panics](bugs/closed-output-panics.md) |
| Ctrl-C takes 21 s with `--trace` | [ctrl-c-says-stopped-but-run-goes-on](bugs/ctrl-c-says-stopped-but-run-goes-on.md) |
| Runs stop for want of relays' ports | [many-runs-use-up-the-relays-ports](bugs/many-runs-use-up-the-relays-ports.md) |
| `--workers 8` becomes 24 | [joining-machines-multiply-workers](bugs/joining-machines-multiply-workers.md) |
| A foreign tail is deleted | [foreign-tail-is-deleted](bugs/foreign-tail-is-deleted.md) |
| A cancel of a waiting submission gets 404 | [cancel-of-a-waiting-submission](bugs/cancel-of-a-waiting-submission.md) |
| The Python guide's crash is refused | [python-guide-crash-is-refused](bugs/python-guide-crash-is-refused.md) |
| A full quota is not named | [full-quota-is-not-named](bugs/full-quota-is-not-named.md) |
| A deadlock's stop names no LP | [deadlocked-handler-names-no-lp](bugs/deadlocked-handler-names-no-lp.md) |
| "No copy is left" in mid-upgrade | [upgrade-stops-finished-runs](bugs/upgrade-stops-finished-runs.md) |
| A table named `machines` or `local` | [table-shares-a-folder-with-agents](bugs/table-shares-a-folder-with-agents.md) |
| Staging files stay in a store | [staging-files-stay-in-a-store](bugs/staging-files-stay-in-a-store.md) |
| GVT creeps with a long step, or with many writes | [gvt-creeps-with-many-writes](bugs/gvt-creeps-with-many-writes.md). The first was not seen again, but two causes that fit it are mended |
| An import does not end on a hub | [import-hangs-on-a-hub](bugs/import-hangs-on-a-hub.md) |

## By reading

| lead | see |
|---|---|
| The report's frame has no sandbox | [report-frame-is-not-sandboxed](bugs/report-frame-is-not-sandboxed.md) |
| The importer holds a line of any length | [import-buffers-any-line](bugs/import-buffers-any-line.md) |
| Strangers stay on the relay's port | [strangers-stay-on-the-relays-port](bugs/strangers-stay-on-the-relays-port.md) |
| Garbage in `tidewarp-agent` | [damaged-claim-keeps-an-agent-from-starting](bugs/damaged-claim-keeps-an-agent-from-starting.md) |
| Voters are positions in the list of hosts | Partly mended: [shorter-list-of-hosts-forms-a-second-etcd](bugs/shorter-list-of-hosts-forms-a-second-etcd.md) |
| `/health` tells strangers another cluster's id | No bug: it is a hash that opens nothing, and a test demands it there for the operator |
| A drain waits for an adopted run that was deleted | No bug, by reading: `Agent::draining` leaves out the runs that the cluster has deleted |
| Subfolders are passed over | [subfolders-not-listed-as-unused](bugs/subfolders-not-listed-as-unused.md) |

## Admitted limits

| lead | see |
|---|---|
| A run with no pacing collapses | [unpaced-run-collapses](bugs/unpaced-run-collapses.md) |
| A harmless run is stopped beside a deadly one | [harmless-run-stops-beside-a-deadly-one](bugs/harmless-run-stops-beside-a-deadly-one.md) |
| The queue does not add up memory | [overlapping-runs-exhaust-a-machine](bugs/overlapping-runs-exhaust-a-machine.md) |
| A checkpoint's rows escape the budget | [checkpoint-escapes-an-agents-budget](bugs/checkpoint-escapes-an-agents-budget.md), [index-of-rows-escapes-the-budget](bugs/index-of-rows-escapes-the-budget.md) |
| A new record withdraws rows | [new-record-withdraws-rows](bugs/new-record-withdraws-rows.md) |
| Pieces wait on one copy | [pieces-wait-on-one-copy](bugs/pieces-wait-on-one-copy.md) |
| A pause loses the record | [short-pause-loses-the-record](bugs/short-pause-loses-the-record.md), [long-pause-loses-the-record](bugs/long-pause-loses-the-record.md) |
| So does an upgrade from the first reports | [upgrade-from-first-reports](bugs/upgrade-from-first-reports.md): no bug |
| A long timeout hides stopped workers | [long-timeout-hides-stopped-workers](bugs/long-timeout-hides-stopped-workers.md) |
| A cut misses the trips that end on its link | [cut-misses-trips-that-park](bugs/cut-misses-trips-that-park.md) |
| A sample understates a benefit, and two tests were eased | [sample-understates-a-benefit](bugs/sample-understates-a-benefit.md), [leads-about-samples-and-last-links](bugs/leads-about-samples-and-last-links.md) |
| Units are misread in silence | [units-misread-in-silence](bugs/units-misread-in-silence.md) |
| Large imports hide gridlock | [large-import-hides-gridlock](bugs/large-import-hides-gridlock.md) |
| A join leaves a worker with no tiles | No bug: [it is a spare](replaced-tests.md) of a grid that has no place for it |
| A recovery with no fault | **Not confirmed.** It was [one run](night-time.md) on a hundred machines that were short of cores, and its log is gone. A machine that is silent for 0.4 s [is taken for lost](failure-detection.md), which would explain it, and costs only time |
| Patience is put off without limit | [patience-has-no-limit](bugs/patience-has-no-limit.md) |
| Documents contradict each other or the code | [documents-contradict-the-code](bugs/documents-contradict-the-code.md) |

## Slowness and stops, since `9ef12375`

| lead | what came of it |
|---|---|
| No new copies while a run does not fit, or while its model is built | Already mended. `copies_are_made_while_a_new_coordinator_builds_the_model` shows the second. By reading, a lack of room leads to the same copying as any shortage |
| The scrubber's order shifts | Already mended: [scrub-order-shifts](bugs/scrub-order-shifts.md) |
| One file that hangs stops the scrub | [Mended](bugs/one-file-that-hangs-hides-every-other-loss.md) |
| The drain of a failing disk took 107 s | [Mended](bugs/failing-lender-is-waited-for.md), in the one form that was slow. It took 2 s if listings failed too, and 19 s if everything hung |
| Fifty agents on one core call themselves sick, and a submission gets 503 | [None does now](bugs/overloaded-cores-keep-restarting-a-run.md). **The 503 remains:** with etcd on that core too, the cluster often has no coordinator or does not form, before the change and after |
| `forget_own` forgets nothing | True, and it is deleted. [Last tries](last-try.md) go by the jobs, and a run that is held back withdraws its attempt |
| A worker that waits for another run's maker gets no more time | Mended: `a_worker_has_more_time_while_another_runs_worker_makes_what_it_needs` |
| A slow run's test failed once beside a deadly run | [A cause that fits](last-try.md#a-wrong-guess) is mended |
| A disk seemed to hang at the start of the full-size study | Not brought about, since its logs and machines are gone. [A large write that is only slow](slow-is-not-dead.md) would explain it. With syncs of 1 s no disk seemed to hang. With syncs of 3 s all four did at first, and the run finished |
| One recovery of 16 on 100 machines left out a healthy machine | **Unexplained,** and not tried again. Its reason was not logged, and those machines are gone |
| Both holders of a piece have their ports filtered | **Open,** and a known issue. A cure would have them send pieces that nobody can ask them for. None was built |
| A spare stays out because the coordinator's own network was slow | **Open,** and a known issue. Seed 2100016833 at `aa01c0ec` showed it, and is kept as a case. The coordinator cannot tell whose the lapses were, and to ignore them would give work to machines that really pause |
| Above 300 machines a loss goes unseen for 4 s, and repairs give way to a run | **Open,** and not tried. Both spare a large cluster's coordinator and disks, and to undo them needs measurements at that size |
| `--dead`, given while another host is off, replaces etcd when that returns | **Open** with zones, as `with_zones_the_record_should_outlast_the_return_of_a_host_that_missed_a_declaration` shows. To let the declaration lapse would leave etcd unable to outlive a zone. The cure is to move members within one etcd, which is not built |
| A command is acknowledged on one listed host's disk | Mended for a supervised etcd: `a_command_needs_most_of_etcds_hosts_even_if_the_coordinator_reaches_fewer`. With an operator's, a minority of the hosts carries on by design |
| Two builds among the hosts can stop a run | **Open,** and not tried. To wait for the other build would leave a lasting mixture with no stop at all |

## Checks that could not see a bug

| lead | see |
|---|---|
| Process ids compared with themselves, any failure of `salvage`, a trusted coordinator, and 180 s for 10 | [checks-that-could-not-fail](bugs/checks-that-could-not-fail.md) |
| Too few strangers | [crowd-was-too-small-to-fail](bugs/crowd-was-too-small-to-fail.md) |
| No 25 machines with the usual timeout | [no-crowd-had-the-usual-timeout](bugs/no-crowd-had-the-usual-timeout.md) |
| Faults that the simulator never drew | [faults-that-were-never-drawn](bugs/faults-that-were-never-drawn.md), [failing-reads-stop-a-run](bugs/failing-reads-stop-a-run.md) |
## Studies, since `9ef12375`

| lead | what came of it |
|---|---|
| Two ways that merge into a narrow link converge with true gaps of 3% to 15% | Of 24 drawn, 20 had not converged, with true gaps of up to 18%, and none had converged wrongly. [Mended](counted-ways.md) |
| Seed 1036 has a true gap of 6.8%, and 48 of 60 drawn studies converge | [Mended](bugs/forks-with-signals-converge-wrongly-or-not-at-all.md) |
| The control of `study-converges-with-everyone-queued-for-an-arrow` has no verdict | Mended by [real lines](real-lines.md). It costs 19.3 hours, at a gap of 0.00% |
| Trips that only a project connects get no verdict | [Mended](bugs/road-to-a-cut-off-place-gets-no-verdict.md) |
| `measure` charges a closure with 317 hours, where it adds 197 | [Mended](bugs/closure-is-charged-with-a-bottlenecks-queue.md) |
| The page and `links.fgb` leave out penalties and unfinished trips | [Mended](bugs/report-leaves-out-penalties-and-unfinished-trips.md) |
| A saturated class with a queue jump starves the others | [Mended](bugs/queue-jump-starves-the-other-classes.md) |
| Anaheim has diversions on a day with no project | [Confirmed](bugs/usual-queue-is-news.md), and among the known issues |

## Folders and their commands, since `9ef12375`

| lead | what came of it |
|---|---|
| A copied study's `cancel` and `--copies` act on the original's runs | [Mended](bugs/copy-cancels-its-originals-run.md) |
| A user's file with just an agent's name is taken for the agent's | [Mended](bugs/users-file-with-an-agents-name-is-removed.md) |
| Links are checked only once | [Mended](bugs/link-put-in-meanwhile-redirects-writes.md) for commands, and [for local agents](bugs/local-agent-follows-a-link-put-in-while-it-runs.md) |
| Agents' removals and `Writer::remove_all` may need syncs | Not brought about: 30 power cuts after local runs and studies, on ext4 with no journal, changed no part and nothing under `saved`. That has no folders in it, and is synced whenever a file is named. Removals of etcd's folders were not tried. The cuts found [another bug](bugs/power-cut-loses-a-local-registers-marker.md) |
| `status` advises `resume` for a salvaged folder | [Mended](bugs/status-advises-resume-for-a-salvaged-folder.md) |
| A kill early in `resume --iterations` leaves `study.json` finished | [Mended](bugs/killed-extension-leaves-study-json-finished.md) |
| `report.html` keeps the old goal | [Mended](bugs/report-keeps-the-old-goal.md) |
| [Three reports](bugs/large-city-report-leaves-out-origin-waits.md) leave out the waits at origins | Those pages now [rank no links](bugs/worst-bottlenecks-mislead.md) |
| A run of `bd93a2d` with early trips and an incident [cannot be mended](bugs/mended-run-mixes-editions.md) | Not brought about. Such a run of the town lost parts in 15 ways, and its summary too in 10. Each was resumed to its own digests, and verified. With no part and no summary left, it gets a later edition |
| An unfinished comparison starts again after an upgrade | A true limit. Its cases must be treated alike, and the methods that chose its steps have since been corrected. Going on would either mix two methods in one interval, or keep the wrong one. Nothing is lost but time |
| A run that `ca1633c` left going needs `resume`, and is computed again | A true limit. Its state has no version, so only its own build can load it. Only manifests showed a cancel then, so a disk cannot prove that it was not cancelled |
| A deadline is missed while skims are written | [Confirmed](bugs/deadline-is-missed-while-skims-are-written.md), and mended |
| `resume` changes `project/links.csv` of a comparison of `ca1633c` | No loss. The file is a label of the report, and is made again since it has no checksum. It gains the two rows of an added road that the release left out. No other row changes, and the old file is set aside |
| Trips that only a project connects get no verdict | Confirmed, and among the known issues. A network has no way yet to drive trips that its import skipped |

## The kernel, since `9ef12375`

| lead | what came of it |
|---|---|
| A long `--lead` makes a run crawl | [Mended](bugs/long-fixed-lead-makes-a-run-crawl.md) in the simulator. The real run with `--step 24000 --lead 4` was not repeated |
| Other memory escapes a worker's budget, and one of 16 MiB was once seen at 44 | Queues, faults, waiting anti-messages and tiles' lists of LPs are [now counted](counted-memory.md). The program's pages and a study's shared graph are not. The 44 MiB was not tried for again |
| With `--churn`, a run that nearly fills its memory stops | [Mended](bugs/run-that-fits-stops-for-lack-of-room.md) |
| A deadlocked worker stalls a run until `--worker-timeout` | A true limit. From outside it looks just like a handler that waits and will return, so only a time can tell them apart. The stall is bounded, at 10 s by default, and the fourth promise allows it |
| With 600 agents, every LP is moved four or five times | Open, and only read. The grid planner keeps only the last new grid's `surprise`, judged by one period, so a slow settling may go unlearnt |

**Imports, mended:** [counts by `station_lane`](bugs/counts-by-station-lane-are-each-taken-for-the-road.md), [two stations' lanes](bugs/two-stations-lanes-are-added-up.md),
[a second unit](bugs/second-columns-unit-is-ignored.md), [a subtotal with gaps](bugs/subtotal-missing-from-some-rows-is-added.md) and [a toll road with one](bugs/unpriced-piece-makes-a-toll-road-charge-twice.md).

## Not yet followed, since `9ef12375`

None has a reproducer. "Seen" means on the real program; the rest are from reading.

**Stops and stalls**
- Seen, on cores with a load of seven each: a replanning of the main job's city on three workers began one tick again ten times, since a worker "does not answer, and is hardly running", although `--worker-timeout` was 300 s. A worker that notes headway [is now spared](bugs/busy-worker-is-taken-for-stuck.md), but that load was not tried again.
- Seen: fast churn with slow events and a large `--step` crawls at a few events a second.
- A manifest that takes over 20 s to cross a link may show no progress. A run that waits for a lost piece copies no other that takes over 3 s.

**Commands and folders**
- A truncated `base/run.json` makes even `--recompute` exit with 2, in a comparison of any release. Confirmed, and among the known issues.

**Studies and traffic**
- Nested forks that converged at 218 hours, and at 196 with `9ef12375`: [the higher figure had stopped too soon](settling.md#nested-forks-218-hours-or-196). A 5% sample of Chicago Sketch now levels off after 32 iterations, and states its gap of 3.67%.
- A route six times round a block did not show again. In the last routes of 183 drawn studies, one trip drove one link twice, in a grid that had not converged.
- A gap that swings in one place no longer excuses anything, and the test for blocked forks [is gone](settling.md#the-tests-that-went). One case alone may still get sparing choice. Eight tangles were put beside a ring that locks up, which makes their choice sparing: six kept their hours to 0.1%, and two moved by 1.1%, one each way.
- Long ways that merge into a bottleneck, and short ways with arrows, now settle in the tests of `drawn::true_gaps` and `drawn::settling`.
- Seen: a sample's estimate of a signal's cost is low, though its interval covers the truth.
- Beyond a region, a link with a signal plan replays its mean delay, red included, and then has its own red too. By reading; the step in reach should show any bias from it.

**Imports, all seen**
- Rival columns of counts, totals that disagree, wrapped headings, trips with no route that a sample hid, and the rates of vans are [mended](stated-readings.md#later-misreadings).
- The leads about headings, modes, lanes and uses were all confirmed, and are [mended](stated-readings.md): each such table is now read rightly, or refused with a draft.

**Adoption**
- The clients of `211d5a8e` cannot read `deleted_there` in a list of foreign runs, by reading.

**A ranking on 100 machines, seen once**
- Ten projects of the whole city, with five seeds, began about a hundred small runs at once. The coordinator then changed at least nine times in half a minute, with no machine lost, and the command stopped. `resume` went on. The cause is not known. Two-core hosts run etcd, the coordinator and workers together.

## From a ranking on a hundred machines, and the changes made for it

- A run that was adopted on two of its three disks answered 503 for ever: [mended](bugs/finish-awaits-a-machine-that-never-comes.md).
  By reading, one form is left: with fewer machines than copies, a piece of the last checkpoint out of reach and an earlier checkpoint whole, the run answers 503 until another machine comes.
- No test asserts the number of forced releases at which a first loading is driven again with more storage.
- A busy worker was twice taken for a stuck one, "in the handler of LP 0": [mended](bugs/busy-worker-is-taken-for-stuck.md).
- `stretch_bytes` leaves out the network's size. A stretch of 98,000 trips on two million intersections took about 2 GB in one process, which is nine times its estimate.
- The test for queues beyond a region has not run on a large city since it was mended. False alarms there could double a region's reach up to the budget.
- A ranking keeps each case's last routes, which for 75 projects may be tens of GB.
- A small run's `cpu_s` on a busy cluster may count others' work.
- A superseded worker that was paused for an urgent run stays stopped, with its memory, for about a minute.
- On Roanoke, four of six rounds of calibration that began from the last routes began in gridlock.
