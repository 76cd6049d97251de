# Every promise of `bd93a2d`, and its checks up to `ca1633c`

The results are those of the commits that they name, and most that say "Broken" have been mended since. [promises.md](../docs/evidence/promises.md) has the present ones, under the same ids.

Each row is one statement that can be checked, from the project's specification or from its documents as they stood at `bd93a2d`. The list does
not shrink if a document does. The ids are stable: new rows get new numbers, and none is reused. Speed figures are left out.
`spec` is the specification, `README` and `ARCH` are README.md and ARCHITECTURE.md, `g/NAME` is docs/guide/NAME.md, and `r/NAME` is
docs/reference/NAME.md. Where a document is narrower than the specification, the specification wins. The last section lists those places.

| result | meaning |
|---|---|
| Held | No breach was seen at that commit, in the cases that were tried |
| Broken | It says which of the [known issues](../docs/known-issues.md) break it, whether or not a check met them. The commit is the last on which it was checked |
| Broken, and since mended | The bugs that broke it at that commit have fixes and tests, but the promise has not been checked again from outside |
| Not checked | Only the project's own tests speak for it |

## The checks

Every agent, worker and etcd member was a process of its own, all on one machine. Clients recorded what they sent and got back.

| commit | check | outcome |
|---|---|---|
| `bd93a2d` | 39 campaigns of random faults on 2 to 25 machines: 1,055 runs, 1,237 faults and 104 losses of etcd. Then stories aimed at single promises | 93 promises were broken. The aimed stories found the worst bugs, and random faults did not |
| `bd93a2d` | The black-box check's seeds 9001 to 9009 (42 runs, 147 faults), eight [storms](../testing/blackbox/README.md#the-storm) (382 runs, 1,785 commands, 178 faults), and small cases of 22 promises that nobody had checked | Nothing new. C13 was broken |
| `c38e122` | Seeds 9011 to 9013 (9 runs, 47 faults), and six storms (149 runs, 1,584 commands, 115 faults) | No wrong answer. One story ran out of time with its run at 97% and advancing, at a load of 160 on 32 cores |
| `fd0b632` | The reproducers of the bugs of `bd93a2d`, and the small cases again, at a load of 170 to 300 | 117 no longer showed their bug, none showed it, and four could not bring their situation about. C13 was broken |
| `fd0b632` | Six storms (78 runs, 566 commands, 57 faults), at the same load | No wrong answer, but two did not end well. In 21 a paused agent was found dead, with nothing in its log; that is unexplained, and did not recur in two more tries. In 22 time ran out while two starved runs were advancing and a third was queued |
| `fd0b632` | Seeds 9021 to 9023 (7 runs, 41 faults), at the same load | No wrong row, and no GVT fell, but four stories of six failed. `lost-9021` and `lost-9022` ran out of time before a fifth of the run was saved. In `seed-9021` the rig kept every machine down for longer than `--wait`, and the judge then also misread a stop. In `seed-9023` the judge demanded of `salvage`, during `--recompute`, a tail whose holders the rig had destroyed. This is to be repeated on a quiet machine |
| `4fd42ca` | Storms 21 and 31 to 33 (230 runs, 1,262 commands, 78 faults). Fifteen storms of one round in which a disk also came back empty, old or damaged, some with zones or an object store (321 runs, 1,792 commands, 121 faults). These and the rows below had eight cores, at a load of 20 to 160 on 32 | Nothing was broken. The dead agent of storm 21 did not recur, there or in 1,033 pauses of machines at work, and its cause is still unknown. An agent that ends for a panicked task is not silent, since the panic is printed first |
| `4fd42ca` | Sixteen stories of seeds 9021 to 9023 and 9031 to 9036 (32 runs, 123 faults), and three with faults during `--recompute` | No wrong row, and no GVT fell. The three stories of 9021 and 9022 that had failed now passed. `seed-9023` failed again, through the judge, and `seed-9035` through the rig. [Both are mended](bugs/judge-demands-destroyed-rows.md) |
| `4fd42ca` | Promises that nobody had checked, leads that nobody had confirmed, and ten reproducers of older bugs | Four bugs: [a clock in 1970](bugs/clock-in-1970-shuts-a-machine-out.md) (E8), [70 runs at once](bugs/many-runs-use-up-the-relays-ports.md) (G37), [finished runs during an upgrade](bugs/upgrade-stops-finished-runs.md) (F3), and [`--workers` after a join](bugs/joining-machines-multiply-workers.md). Nine reproducers no longer showed their bug, and one could not bring its situation about on a busy core |
| `3f6ff90` | Those four cases again, that one reproducer, the balancer, and four runs on 25 machines at the default `--machine-timeout` | Nothing was broken, and no machine of the 25 was wrongly taken for lost. None of the 70 runs stopped, though on two cores their machines were called sick and most lists timed out |
| `3f6ff90` | Nine stories of seeds 9023, 9035 and 9051 to 9055 (20 runs, 71 faults), and thirteen more storms with a harmed disk (300 runs, 1,545 commands, 103 faults) | No wrong row, and no GVT fell. In two storms a cancelled run's stream ended as `stopped` short of its saved rows, while machines were late after a power cut (H9) |
| `fad9a19` | The case of H9, and the two storms that had shown it. Eight fresh storms with a harmed disk, and three without (in all 300 runs, 1,916 commands, 130 faults). Six stories, of seeds 9061 and 9062 and with faults during `--recompute` (11 runs, 38 faults). Twelve cores, at a load of 50 to 220 on 32 | Nothing was broken. With both holders of a part off, the cancelled run's stream said `unsure`, and asking again gave 503 |
| `fad9a19` | The main job, once, on four agents with 24 workers. Two workers were killed, then the coordinator's agent; a machine was paused for 8 s, and a disk was lost | It finished in 331 s with both pinned digests, and the GVT never fell in 2,717 answers. The checker's own script then failed as it counted the rows in the files, so they were not counted. It met an empty `.parquet` file, very likely the mark `.made/timeline.parquet`, which a small run has too |
| `fad9a19` | Scripts aimed at three late fixes: 70 cancels of a run that was catching up, a lifted cancel in three changes of build, and a recomputation without the published manifest | Nothing was broken. The last script was wrong at first: it left no manifest at all, and `--recompute` rightly refused. Its second form passes at `3f6ff90` too, so it does not reach that bug |
| `88fef5b` | Three storms with a harmed disk, and one without (88 runs, 495 commands, 37 faults) | Nothing was broken. |
| `79c8876` | Eight storms (136 runs, 726 commands, 65 faults). In four a disk was harmed, and in three up to 3% of the calls on every disk failed. Twelve stories (15 runs, 43 faults). These and the rows below had four cores, at a load of 20 to 100 on 32 | Nothing was broken |
| `79c8876` | Real commands, interrupted, killed, cancelled and resumed at random until 124 runs, studies and comparisons had finished. Half of the campaigns were on a cluster with 31 faults, and half were local, with moved folders and lost data folders. Then about 150 commands on folders that were full, or whose calls failed | Every result was right. One Ctrl-C had no effect, very likely because the checker had started that command with the signal ignored. |
| `79c8876` | Other cases of the bugs that had lost data or given wrong answers: 18 harms to folders in six states, the files of a study and a comparison removed or replaced in turn, and about 30 stories of commands and disks. Small cases of promises that were last checked at `bd93a2d` | No saved row was lost, and no GVT fell. G1, B6, P3, C5, C8, C18, C19, C24, H16 and S17 were broken. The case of F5 was wrong, and was dropped |
| `79c8876` | 28,000 short pauses of whole machines, and 12 starts under them | No agent ended, so the dead agent of storm 21 is still unexplained |
| `3320d53` | Late commands in mid-upgrade, and another cluster's disk that was read-only, out of inodes or failing at its first start | H16 was held. B3, G7 and G14 were broken, here and at `aea6854`: [the draft of a label](bugs/full-stray-brings-its-tombstones.md) let that disk's deletions destroy a run, in 5 tries of 13 with failing writes |
| `7d0a6bf` | Four storms, two with a harmed disk and one with failing calls (71 runs, 406 commands, 45 faults). Four stories whose agents had a `--memory` of 2 MiB (6 runs, 27 faults). The small cases of the API again | Nothing was broken |
| `aea6854` | An upgrade from `bd93a2d`, a change of hosts, and both at once, each with a host late and a disk that had missed a deletion | Nothing was broken |
| `2a58b2b` | The disk with failing writes again, twelve times | Its deletions destroyed nothing |
| `7bedfd4` | The cases of commands and folders that had broken promises at `79c8876`, then variants, and folders and studies that `bd93a2d` and `79c8876` had written. Most variants had a build that also had `3358f99`. These and the rows below had four cores, at a load of 40 to 110 on 32 | The old cases no longer showed, but for C8's, which had not yet been mended. Variants broke G1, B6, P3, C18 and S17. `salvage` [now asks for `--run`](bugs/salvage-takes-an-old-run.md) after some plain power cuts. Every unharmed folder was readable |
| `7bedfd4` | Three storms, two with a harmed disk (47 runs, 361 commands, 21 faults). The stories `seed-9201`, `lost-9201` and `folders` (4 runs, 16 faults) | Nothing was broken |
| `b4ec8a7` | Four storms, two with a harmed disk and one with failing calls (57 runs, 423 commands, 29 faults). The stories `lost-9212`, `study` and `queue`, and `seed-9211` with a `--memory` of 2 MiB (6 runs, 21 faults) | Nothing was broken |
| `b4ec8a7` | The harms to folders again. An upgrade from `bd93a2d`, a change of hosts, and both at once, as at `aea6854` | No new wrong row. With a new host still down, `salvage` [took a deleted run](bugs/salvage-takes-a-run-deleted-under-other-hosts.md) (C24). In one of eight tries of both at once, a later power cut with two of three hosts back left `GET /runs` without an answer of 200 for 90 s. Its logs were not kept, and it is unexplained |
| `5b8e83d` | A user's files in a local study, the old case of `salvage`, and a storm with a harmed disk (31 runs, 179 commands, 10 faults) | Nothing was broken |
| `569a2a2` | Storms 771101 and 771102, of one round each (49 runs, 249 commands, 14 faults). Two upgrades from `bd93a2d` with a disk that had missed a deletion: five machines at once, after a new record and with one disk emptied, and three in turn, with that disk late. A development build, on eight cores | Nothing was broken. In the second upgrade the kept run got 503 for about 5 s before it was served |
| `2e58b37` | Three storms, two with a harmed disk (85 runs, 438 commands, 29 faults), and the story `lost-9301`. These and the rows below had five cores, at a load of 25 to 140 on 32 | Nothing was broken |
| `2e58b37`, `b4ec8a7` | The list that had stalled for 90 s. At `2e58b37`, 50 upgrades with other hosts, 90 power cuts after them with two of three hosts back, and 60 such starts of an empty cluster. At `b4ec8a7`, the first case itself, 42 times | It did not recur, and stays unexplained. With a host absent the list takes about 9 s, as it does at `bd93a2d` |
| `04323e0` | Fifteen storms, ten with a harmed disk and three with failing calls (228 runs, 1,445 commands, 135 faults). The short form but for `relays`, and `seed-9301` | Nothing was broken. Agents ended only as they started on a disk whose calls failed, and said why. So the dead agent of storm 21 is still unexplained |
| `04323e0` | Small cases of about 25 promises that were last checked at `bd93a2d`, and those of the API, commands, folders and upgrades again | An agent [did not start](bugs/agent-does-not-start-on-a-read-only-disk.md) on a read-only disk, or on one with no room at all (G34). As before, a command that was paused while its run was cancelled and resumed, and then interrupted, [told of that cancel](bugs/paused-command-reports-an-old-cancel.md) and left the run going |
| `04323e0` | Runs were resumed and cancelled between losses of one disk at a time, each with time for repairs, and then read and salvaged: one story, and seven random campaigns (48 runs, 104 faults) | **Saved rows were lost**, when [a checkpoint that was never published](bugs/overtaken-checkpoint-hides-the-saved-one.md) took the place of a stopped run's own (B3, G7, G9, G18, H9, C18). One campaign met that, and six broke nothing |
| `ae57d6a` | Eight storms, six with a harmed disk and one with failing calls (127 runs, 828 commands, 65 faults). Twelve stories of the short form, and `lost-9302`. The mended cases of folders, `salvage` and the order of runs | Nothing was broken |
| `ae57d6a` | The two bugs above again, and variants | Neither case showed. But [with a host late](bugs/overtaken-checkpoint-hides-the-saved-one.md) the saved rows were still lost |
| `baecd74` | Two storms with a harmed disk (43 runs, 267 commands, 17 faults), and `seed-9311` with a `--memory` of 2 MiB (2 runs, 12 faults) | Nothing was broken |
| `886a668` | The case with a host late, three times, and nothing else | Every saved row was given. It had failed three times of three |
| `442a910` | Ten storms, seven with a harmed disk and two with failing calls (116 runs, 754 commands, 82 faults). Four campaigns of single losses between resumptions and cancels (31 runs, 56 faults), and the case with a host late, twice. Three campaigns of real commands, until 46 had finished. These and the rows below had four cores, at a load of 50 to 240 on 32 | Nothing was broken |
| `442a910` | The short form but for `relays`, both stories of seed 91650490, one with faults during `--recompute`, and one with a `--memory` of 2 MiB (28 stories, 31 runs, 89 faults) | No wrong row, and no GVT fell. `long-dead` ran out of time, with its workers starved: up to ten checks shared the four cores, where a story needs one. It was played once more with fewer, and passed |
| `442a910` | The whole main job on four agents with a worker each. Two workers were killed, then the coordinator's agent; a machine was paused for 8 s, and a disk was lost | It finished in 860 s, after 14 recoveries, with both pinned digests. The GVT never fell in 7,066 answers, and a stream that changed agents gave the folder's 40 million trips in order |
| `442a910` | 115 reproducers of the bugs of `bd93a2d`, which are all but those that compile a model. Small cases of about 70 promises, among them the five that were last checked at `bd93a2d`. Harms to folders, and three upgrades or changes of hosts | No bug showed. Two could not bring their situation about on the crowded cores, and did at a second try. A study whose `counts.csv` is removed reports without counts, as is meant |
| `442a910` | Runs, studies and comparisons that three earlier builds had left, of scenarios whose rules of the road have since changed | No saved row was harmed, and 24 studies and comparisons ended rightly. But a run on workers [could not be finished](bugs/earlier-rules-are-not-recomputed.md) (F3, G13), `resume` [locked out the build that began it](bugs/resume-locks-out-the-build-that-began.md), and a killed command's folder [got a table too many](bugs/killed-command-gets-a-table-too-many.md) (F3, C6) |
| `4fe9eb4` | Those runs again, and six whose command was killed, with the recomputation also stopped or killed. A development build | Every folder was finished and verified. A sample that `bd93a2d` had barely begun ended by a later edition that also fits its rows. The cluster's own copy still stays stopped |
| `dcf5206` | The whole main job on four agents with twelve workers. Two workers were killed, then the coordinator's agent; a machine was paused for 8 s, and a disk was lost. These and the rows below had twelve cores, at a load of 80 to 340 on 32 | It finished in 118 s, after 4 recoveries, with both pinned digests. The GVT never fell in 959 answers, and a stream that changed agents gave the folder's 40 million trips in order |
| `dcf5206` | Seven storms, five with a harmed disk and one with failing calls (94 runs, 566 commands, 48 faults). The same kinds of story as at `442a910` (28 stories, 32 runs, 87 faults). Two campaigns of single losses (14 runs, 31 faults), and the case with a host late | Nothing was broken |
| `dcf5206` | Two campaigns of real commands, until 36 had finished | Every result was right. Once [a summary counted fewer rows than its folder held](bugs/summary-counts-fewer-rows-than-its-folder.md) (C12), and an aimed case then showed it again |
| `dcf5206` | The 115 reproducers, the small cases, the harms to folders and the upgrades again. A city that records its waits aside, through Ctrl-C, a killed command, a lost disk and `salvage` | No bug showed. One reproducer lacked a Python package, and passed once it had that. That of etcd's memory ran out of time after 1,998 of its 2,000 runs, having seen 143 MiB at most of the 300 allowed, and was not played again |
| `dcf5206` | The eight reproducers of open bugs, and two variants | All eight showed. The variants confirmed that those bugs also break H8, H17 and C22 |
| `e7cab94` | Five storms with a harmed disk (76 runs, 519 commands, 37 faults), the stories `deletion` and `ids`, and three upgrades or changes of hosts. The case of [that commit's fix](bugs/strays-destroy-an-unlisted-machines-run.md) | Nothing was broken. That case had destroyed a run at `dcf5206` |

## B. The specification

| id | promise | source | latest result | commit |
|---|---|---|---|---|
| B1 | Committed output equals the matching prefix of a sequential run with the same model and seed, event for event, however many workers crash, pause or are cut off | spec | Held | `dcf5206` |
| B2 | A result counts as saved once it is below a published GVT, and a GVT is published only when its checkpoint is on at least two machines | spec | Held | `dcf5206` |
| B3 | A saved result is never lost while one machine that holds its checkpoint survives | spec | [Broken](../docs/known-issues.md): an earlier build's disks from another cluster can pass for an upgrade, and their deletions then destroy a run with the same id. Otherwise held | `dcf5206` |
| B4 | A saved result never changes | spec | Held | `dcf5206` |
| B5 | Clients see committed output in timestamp order | spec | Held | `dcf5206` |
| B6 | Clients see no gaps and no duplicates | spec | [Broken](../docs/known-issues.md): an earlier build's unfinished folder can take a stray file for its next part, if only another program has its model. Otherwise held | `dcf5206` |
| B7 | The published GVT never goes backwards | spec | Held | `dcf5206` |
| B8 | After a failure a run may stall, or go back to the last checkpointed GVT, but no further back | spec | Held | `dcf5206` |
| B9 | If too few machines remain to hold the state, the run stops and says so | spec | Held | `dcf5206` |
| B10 | If every copy of a checkpoint is lost, the run stops and says so; it never goes on with part of its state | spec | Held | `dcf5206` |
| B11 | Under load: a worker whose events are mostly undone (70%) is not taken for the busiest. The balancer does not strip healthy workers for it, and the committed rate does not collapse | spec | Held. Three workers that undid four fifths of their work were given LPs, and the run was faster than with no balancer | `dcf5206` |
| B12 | Under load: workers cannot race so far ahead that saved state outgrows memory or GVT stalls | spec | Held in one of the cases that had broken it, and at `fd0b632` in the others | `dcf5206` |
| B13 | Under load: moving 5% of the LPs while events are in flight loses and doubles no event and no anti-message | spec | Held | `3f6ff90` |
| B14 | Objects keep being moved, by a measure of committed progress, so that no machine holds back the run | spec | Held | `fd0b632` |
| B15 | The nightly job (2 million intersections, 40 million trips, 6 hours, moving hot spots) runs to its end, on up to 100 machines with many workers each | spec | Held on four machines, with faults | `dcf5206` |

## G. The guarantees

| id | promise | source | latest result | commit |
|---|---|---|---|---|
| G1 | Every row read from a stream, a part, `follow`, a results folder or `salvage` equals the sequential run's row at that position | r/guarantees 1 | [Broken](../docs/known-issues.md): an earlier build's unfinished folder can take a stray file for its next part, if only another program has its model. Otherwise held | `dcf5206` |
| G2 | Both digests, the number of events and the model's totals equal the sequential run's | r/guarantees 1 | Held | `dcf5206` |
| G3 | Whenever a GVT is published, exactly the rows before that time have been saved: no more, no fewer | r/guarantees 1 | Held | `dcf5206` |
| G4 | Parts equal the sequential run's byte for byte, with the same names | r/guarantees 1 | Held | `dcf5206` |
| G5 | A folder is called finished only if it holds exactly the run's parts and nothing else | r/guarantees 1 | Held, and at `79c8876` in the cases that had broken it | `dcf5206` |
| G6 | Every part, tail and piece of state is synced on `--copies` machines before its GVT is published | r/guarantees 2 | Held | `dcf5206` |
| G7 | A piece survives as long as one of its holders keeps it intact; a part's name, rows and bytes never change | r/guarantees 2 | [Broken](../docs/known-issues.md): an earlier build's disks from another cluster can pass for an upgrade, and their deletions then destroy a run with the same id. Otherwise held | `dcf5206` |
| G8 | `salvage` reads results with no etcd and no agent | r/guarantees 2 | Held | `dcf5206` |
| G9 | For every run (at work, queued, stopped or finished) copies are made until each piece has `--copies` intact copies on machines that are up, in as many zones as there are; runs with the fewest come first | r/guarantees 2 | Held, also in [the case that broke it](bugs/overtaken-checkpoint-hides-the-saved-one.md), with a host late | `dcf5206` |
| G10 | A lost machine is noticed within 1.5 s (6 s on a slow network), a file deleted or written to within 10 s, and a decayed file within one pass (100 s up to 400 MB) | r/guarantees 2 | Held, also in the cases that had broken it | `dcf5206` |
| G11 | A repair begins within two seconds of the finding, or waits its turn | r/guarantees 2 | Held | `fd0b632` |
| G12 | The scrub-age metrics, `tidewarp_bad_files` and `tidewarp_runs_to_repair` mean what the page says | r/guarantees 2 | Held in the cases that had broken it | `dcf5206` |
| G13 | When a piece has no copy left the run stops, and `resume --recompute` makes it again | r/guarantees 2 | [Broken](../docs/known-issues.md): agents cannot compute a run again that had earlier rules of the road. Otherwise held | `dcf5206` |
| G14 | Only `delete` removes a run; a study deletes only its own earlier iterations | r/guarantees 2 | [Broken](../docs/known-issues.md): an earlier build's disks from another cluster can pass for an upgrade, and their deletions then destroy a run with the same id. Otherwise held | `dcf5206` |
| G15 | A stream or `follow` may start at any row on any agent and reconnect any number of times, and never skips or repeats a row | r/guarantees 3 | Held | `dcf5206` |
| G16 | A stream ends cleanly only when its table is complete | r/guarantees 3 | Held | `dcf5206` |
| G17 | Once anyone has been told a GVT, or given a row from before it, every later request at any agent gets that GVT or a later one; an agent that is unsure answers 503 | r/guarantees 3 | Held | `dcf5206` |
| G18 | `salvage` names no published GVT, gives exact rows in order, and gives at least every saved row if the disks hold the last manifest and each piece | r/guarantees 3 | Held, also in [the case that broke it](bugs/overtaken-checkpoint-hides-the-saved-one.md) at `04323e0` | `dcf5206` |
| G19 | Once each host has a working member, a supervised etcd keeps its contents through any partitions and pauses, however long | r/guarantees 3 | Held | `dcf5206` |
| G20 | If etcd loses its contents, the four promises still hold and no operator is needed | r/guarantees 3 | Held | `dcf5206` |
| G21 | After such a loss an unfinished run goes on from the furthest complete checkpoint in reach, with a null GVT and `catching_up` true until it ends | r/guarantees 3 | Held | `dcf5206` |
| G22 | After such a loss a finished run stays finished if its last manifest is on `--copies` disks, or is found with all its pieces | r/guarantees 3 | Held, and at `79c8876` in the cases that had broken it | `dcf5206` |
| G23 | A part that was once listed gets 503, never 404, while it cannot be had; a new record offers fewer rows than it once did only after `--recompute` or an incomplete first checkpoint | r/guarantees 3 | Held | `dcf5206` |
| G24 | A later checkpoint that comes back is taken up if it is complete, and otherwise its files are kept until the run has passed it | r/guarantees 3 | Held on one build. The [mended](bugs/another-build-passes-over-a-queued-run.md) case of two builds was not tried | `dcf5206` |
| G25 | With no complete checkpoint in reach the run stops and says what is missing; only `--recompute` goes back to the start | r/guarantees 3 | Held | `dcf5206` |
| G26 | No run is forgotten: a submission, a cancel or a deletion is on `--copies` disks before it is acknowledged | r/guarantees 3 | [Broken](../docs/known-issues.md): an earlier build's disks from another cluster can hide or destroy a run with the same id. Otherwise held | `dcf5206` |
| G27 | Queued runs keep their order through a loss of etcd | r/guarantees 3 | Held. The one simulated seed against it was [misjudged](bugs/checker-misjudges-other-builds.md) | `dcf5206` |
| G28 | A cancelled run stays cancelled until someone resumes it; it can go again only while every disk that shows the cancel is unheard | r/guarantees 3 | Held | `dcf5206` |
| G29 | A deleted run stays deleted, and its tombstone reaches every disk however late that returns; it can show again only while the list says that it is incomplete | r/guarantees 3 | Held | `dcf5206` |
| G30 | While a listed host, or a machine that helped to save a known manifest, is neither heard nor declared dead, the list says that it may be incomplete and an unknown id gets 503, not 404; new runs are still taken | r/guarantees 3 | Held | `dcf5206` |
| G31 | A run carries on with no operator through killed workers, agents, coordinators and etcd members | r/guarantees 4 | Held | `dcf5206` |
| G32 | ... through pauses, and full, partial and one-way partitions | r/guarantees 4 | [Broken](../docs/known-issues.md): in the simulator, a run that has used up its patience on dying workers can be stopped if a relay is filtered just as they are cured, and a coordinator with a very slow network can stall a run. Otherwise held | `dcf5206` |
| G33 | ... through a power cut on all machines | r/guarantees 4 | Held | `dcf5206` |
| G34 | ... through disks that come back old, empty or damaged, or that fill up | r/guarantees 4 | Held, also in [the case that broke it](bugs/agent-does-not-start-on-a-read-only-disk.md) at `04323e0` | `dcf5206` |
| G35 | ... past a machine whose workers keep dying or get no time, whose agent keeps restarting, or whose disk hangs: it is left out unless it is needed | r/guarantees 4 | Held, also when [six machines of eight](bugs/many-machines-kill-workers.md) killed every worker | `dcf5206` |
| G36 | ... through the loss of a whole zone, if there are three or more | r/guarantees 4 | Held, and at `79c8876` in the cases that had broken it | `dcf5206` |
| G37 | A run stops only for these reasons: fewer machines than copies, no room for the state, a piece with no copy, four coordinators lost in a row with nothing saved, an outage longer than `--patience`, a needed machine that keeps dying, a failing handler, or a cancel | r/guarantees 4 | [Broken](../docs/known-issues.md): a slow run can be stopped beside one that is slow to end coordinators, any run while two builds tie and one has spent its turns, and one that meets a new fault just as an old one is cured. Held in the storms. The page now also names the stops for full disks, another build, rows that differ, and a model that outgrows the limits on building it, which [keep a scenario from exhausting an agent](bugs/small-scenario-exhausts-coordinator.md) | `dcf5206` |
| G38 | The status, the streams, `follow` and `run` all report a stop and name the missing machines and pieces, and the commands exit with 3 | r/guarantees 4 | Held | `dcf5206` |
| G39 | Once the cause of a stop is fixed, `resume` finishes the run with the right answer | r/guarantees 4 | Held | `dcf5206` |
| G40 | A submission that is refused outright leaves no run; if a try may have reached a disk, the refusal says so; a half-saved run is listed and queued once `--copies` disks can take it | r/guarantees | Held in the cases that had broken it | `dcf5206` |
| G41 | Workers and etcd members end with their agent, however it ends | r/guarantees, g/cluster | Held | `dcf5206` |
| G42 | A machine that joins is given work | r/guarantees | Held | `dcf5206` |
| G43 | A failure touches only the runs that have workers on that machine or need it for their copies, unless it is the coordinator's | g/cluster | Held | `42fa4b66` |

## H. The HTTP API

| id | promise | source | latest result | commit |
|---|---|---|---|---|
| H1 | Every request but `GET /health` and `GET /live` needs the token (else 401), and on a cluster every request needs TLS | r/http | Held | `dcf5206` |
| H2 | Any agent takes any request | r/http | Held, also in the cases that had broken it | `dcf5206` |
| H3 | A failure has a JSON body with `error`, and the status means what the table says: 400 nothing was started; 404 no such thing, or deleted; 409 a conflict; 410 stopped or could not begin; 413 too large; 503 unsure | r/http | Held in the cases that had broken it | `dcf5206` |
| H4 | A body over a quarter of `--memory` gets 413; large bodies share that quarter, and get 503 after ten seconds without room | r/http | Held in the cases that had broken it | `dcf5206` |
| H5 | Rows and pieces that wait to be sent take at most half of `--memory`; when that is full, readers that take nothing for a second are cut, and others go on | r/http | Held in the cases that had broken it | `dcf5206` |
| H6 | Answers about saved results are linearizable: no agent gives an older answer than one already given | r/http | Held | `dcf5206` |
| H7 | `GET /runs` lists all runs, oldest first, or else answers 503 or carries `Tidewarp-Incomplete` with the unheard machines | r/http | [Broken](../docs/known-issues.md): the runs of two records that never met can be listed in the wrong order, and in the simulator an incomplete list failed to name an unlisted machine. Otherwise held | `dcf5206` |
| H8 | `GET /runs/RUN` gives a true state, reason, GVT, number of events, digests and counts of rows and parts | r/http | [Broken](../docs/known-issues.md): a run on an earlier build's disks from another cluster can answer for one with the same id. Held in the storms | `dcf5206` |
| H9 | A stream of a stopped run gives every saved row, then a batch marked `stopped`, then a cut; asking again from there gives 410 | r/http | Held, also in [the case that broke it](bugs/overtaken-checkpoint-hides-the-saved-one.md), with a host late | `dcf5206` |
| H10 | With `heartbeat=true` a waiting stream sends an empty batch each second; an agent that has been unsure for ten seconds cuts its streams | r/http | Held | `dcf5206` |
| H11 | The list of parts is in order and without gaps, with true `first_row`, `rows` and `bytes`; its `urls` are on holders; at the end the tail becomes the last part | r/http | Held | `dcf5206` |
| H12 | `GET /pieces/NAME` gives only bytes that match the name's hash, fetching from a holder if need be; with `local=true` it gives 404 instead of fetching | r/http | Held | `dcf5206` |
| H13 | `parts-kept` is only a hint: nothing that it names enters a results folder before a published manifest lists it | r/http, r/command-line | Held | `dcf5206` |
| H14 | `GET /runs/RUN/manifest` gives the published manifest; with `after` it waits for another or answers 204; two manifests agree on the parts that both list | r/http | Held | `dcf5206` |
| H15 | Submit, cancel, delete and resume answer 204 only once they have taken effect and are on the disks | r/http | Held | `dcf5206` |
| H16 | Each of those commands may safely be repeated; a repeated submission never starts a run twice or takes its GVT back | r/http | Held, also in [the case that broke it](bugs/late-cancel-in-mid-upgrade.md) at `79c8876` | `dcf5206` |
| H17 | An id that belongs to another scenario or to a deleted run gets 409, and so does deleting a run that is running or queued | r/http | [Broken](../docs/known-issues.md): a deleted run that returns, as under G29, has its id back. Otherwise held | `dcf5206` |
| H18 | A deletion frees the run's space on every machine, and on absent ones when they return | r/http | [Broken](../docs/known-issues.md): a disk that missed a deletion can keep the run if the hosts change and none of them knows of the deletion. Otherwise held | `dcf5206` |
| H19 | `/health` gives 200 only when a coordinator is known and tells nothing more; the HTML of `/live` is fixed and holds no data | r/http | Held in the cases that had broken it | `dcf5206` |
| H20 | On SIGTERM an agent gives open streams up to four seconds and ends; with `--parent` it ends with its parent | r/http | Held | `dcf5206` |
| H21 | `--local` takes only loopback hosts; an agent whose hosts are all on loopback listens only on its own address | r/http | Held | `dcf5206` |
| H22 | A stream that falls behind a run at work catches up when that ends; parts are not held back | r/http | [See the later check](outside-check-of-drains.md) | |
| H23 | The readers' token changes nothing | g/cluster | [See the later check](outside-check-of-drains.md) | |

## C. The command line

| id | promise | source | latest result | commit |
|---|---|---|---|---|
| C1 | Exit codes: 0 done; 2 refused before anything started; 3 stopped, with the reason (also Ctrl-C, `cancel`, and a cluster out of reach for `--wait`); 4 `verify` found a difference; 1 anything else | r/command-line | [Broken](../docs/known-issues.md): a run that is given the request or the files of another kind of run can make a command panic, where it should exit with 2. Otherwise held | `dcf5206` |
| C2 | Only the scenario and `--set` decide the output; no other option does | r/command-line, r/scenarios | Held | `dcf5206` |
| C3 | A local run restarts any agent that dies, and survives the loss of a process or of one data folder | r/command-line | Held | `dcf5206` |
| C4 | A local run's processes end with the command, even if that is killed | r/command-line | Held | `dcf5206` |
| C5 | On a cluster one URL is enough: the client turns to other agents when it must | r/command-line | Held, also in [the case that broke it](bugs/stopped-folder-is-passed-over.md) at `79c8876` | `dcf5206` |
| C6 | If the command is killed a cluster's run goes on, and `resume` follows it again and copies its results | r/command-line | Held, also for [an earlier build's killed command](bugs/killed-command-gets-a-table-too-many.md) | `dcf5206` |
| C7 | Ctrl-C or SIGTERM stops the run, on a cluster too, copies what is saved and writes a summary within ten seconds; a second Ctrl-C ends it at once; `resume` carries on either way | r/command-line | Held, also in the cases that had broken it | `dcf5206` |
| C8 | `run` refuses a folder that holds another run, with 2; other files in the folder are left alone; only one command writes to a folder at a time | r/command-line | Held, also in [the case that broke it](bugs/local-study-frees-a-users-files.md) at `7bedfd4` | `dcf5206` |
| C9 | Parts appear in the folder whole, in turn, only once saved, and never change; a finished empty table has one empty part | r/command-line | Held | `dcf5206` |
| C10 | `tail.parquet` exists only in a stopped or salvaged folder, and goes when the part that holds its rows arrives | r/command-line | Held | `dcf5206` |
| C11 | Foreign files in a table's folder are moved to `set-aside/`, not destroyed, and the command says so | r/command-line | Held | `dcf5206` |
| C12 | `summary.json` is absent while a command works and after one was killed; its state, GVT, digests, rows and `missing` are true of the folder | r/command-line | Broken then: after a killed command and a lost record, a stopped folder's summary counted fewer rows than it held. That is [mended](bugs/summary-counts-fewer-rows-than-its-folder.md) since. Otherwise held | `dcf5206` |
| C13 | `cluster.json` exists only while a local run lives, and only its owner can read it | r/command-line | Held | `4fd42ca` |
| C14 | A part that is changed while the command runs gives exit 3, and `resume` restores it | r/command-line | Held in the cases that had broken it | `dcf5206` |
| C15 | `resume` carries on from the last saved GVT, keeps options that are left out, checks parts against their hashes, and mends a finished folder | r/command-line | Held, also in the cases that had broken it | `dcf5206` |
| C16 | While a piece is lost `resume` exits with 3 and names it; `--recompute` rebuilds it from one surviving manifest and checks it against the saved digests | r/command-line | Held, but for a run that had earlier rules of the road, which has since been [mended](saved-rules.md) | `dcf5206` |
| C17 | `resume` of a sequential run starts again and writes the missing parts | r/command-line | Held | `dcf5206` |
| C18 | `follow` exits with 0 only if the table is complete; on a stop it prints every saved row and exits with 3 | r/command-line | Held, also in [the case that broke it](bugs/overtaken-checkpoint-hides-the-saved-one.md), with a host late | `dcf5206` |
| C19 | `status` exits with 0 whenever it can tell the state | r/command-line | Held, also with [a stopped folder](bugs/stopped-folder-is-passed-over.md) and with [the cluster off](bugs/folder-is-unread-without-its-cluster.md) | `dcf5206` |
| C20 | `cancel` refuses to guess (2) if several runs are unfinished or the list is incomplete; `status` and `follow` say which run they took | r/command-line | Held | `dcf5206` |
| C21 | `runs` lists all runs, oldest first; if a host is unheard it names the host and exits with 1 | r/command-line | [Broken](../docs/known-issues.md): the runs of two records that never met can be listed in the wrong order. Otherwise held | `dcf5206` |
| C22 | `delete` refuses a running or queued run with 2, leaves the results folder alone, and the id cannot be used again | r/command-line | [Broken](../docs/known-issues.md): a deleted run that returns, as under G29, has its id back. Otherwise held | `dcf5206` |
| C23 | `verify` compares every row, and for a finished run the digests, events and totals; a stopped run must be a prefix that reaches its GVT; it names the first difference | r/command-line | Held, also in the cases that had broken it | `dcf5206` |
| C24 | `salvage` takes the intact manifest with the highest GVT, changes nothing on the disks, lists each missing part and then exits with 3, and puts parts after a gap in `after-gaps/` | r/command-line | Held, also in [the case that had broken it](bugs/salvage-takes-a-run-deleted-under-other-hosts.md) | `dcf5206` |
| C25 | A salvaged summary says `finished` only if the folder holds the whole output | r/command-line | Held | `dcf5206` |
| C26 | A silent worker is replaced after `--worker-timeout`, and a stopped one within a second (unless that timeout is a minute or more) | r/command-line | Held | `dcf5206` |
| C27 | A run waits `--patience` (and at most 15 s more) for missing machines or pieces, and then stops | r/command-line | [Broken](../docs/known-issues.md): in the simulator, it waits for as long as etcd fails if the coordinator hears few hosts. Held in the cases that had broken it | `dcf5206` |
| C28 | A worker keeps to its `--memory` budget for speculation | r/command-line, ARCH | [Broken](../docs/known-issues.md): by bursts of messages that nearly fill a very small worker, and by one call of a large LP that fills dozens | `dcf5206` |
| C29 | `scripts/main-job.sh` and `scripts/test.sh` work from a fresh clone on Debian, and install what they need | README | Held in the cases that had broken it | `dcf5206` |

## K. Clusters

| id | promise | source | latest result | commit |
|---|---|---|---|---|
| K1 | Agents may start in any order; the cluster answers soon after most etcd hosts are up (with zones: all hosts, the first time) | g/cluster | Held in the cases that had broken it | `dcf5206` |
| K2 | A machine that is not among the hosts can join with the same line | g/cluster | Held | `dcf5206` |
| K3 | Copies of a piece lie in different zones, even if a zone is too sick to simulate, and are spread when a zone returns | g/cluster | Held | `dcf5206` |
| K4 | With three or more zones etcd's members are spread, and a run outlives any one zone | g/cluster | Held, also in the cases that had broken it | `dcf5206` |
| K5 | A sick machine says so, is left out if it can be, tests itself again at most every 80 s, and joins again when it passes | g/cluster | Held | `dcf5206` |
| K6 | Idle worker processes end a minute after their run; a reused process carries nothing from one epoch or run into the next | g/cluster, ARCH | Held for the end of idle processes | `dcf5206` |
| K7 | With `--store`, a run survives the loss of every machine and its disk, and `salvage` reads the store | g/cluster | Held in the cases that had broken it | `dcf5206` |
| K8 | A run that cannot start is queued, is on the disks, and keeps its place if the coordinator, etcd or the command is lost; `cancel` takes it out | g/cluster | Held | `dcf5206` |
| K9 | Each class of size has its own queue, served oldest first; a small run does not wait for a large one; every queued run starts in the end | g/cluster | Held, also when a run that waited for pieces was passed | `dcf5206` |
| K10 | A lone run gets every machine; runs that waited get allotments that no other run of their class has, of at least a tenth of the cluster, two machines, and a core for each 100,000 LPs | g/cluster | Held on six machines | `dcf5206` |
| K11 | An allotment keeps its size when machines are lost, and is doubled if the state does not fit, up to every machine | g/cluster | [Broken](../docs/known-issues.md): in the simulator, after several faults, a run can leave out a fit machine along with those whose relays are filtered. Held in the cases that had broken it | `dcf5206` |
| K12 | While a run with `--runs-at-once N` goes on, at most N runs of its class do | g/cluster | Held | `dcf5206` |
| K13 | While fewer disks take writes than a run needs copies, a new run is refused and the disks are named; a run that certainly cannot fit is refused with the figures | g/cluster | Held for full disks. A run that cannot fit was last tried at `bd93a2d` | `dcf5206` |
| K14 | A run that costs four coordinators in a row is stopped, and the cluster goes on | g/cluster | [Broken](../docs/known-issues.md): one that is slow to end them can cost a fifth, if another suspect has begun meanwhile. Otherwise held | `fd0b632` |
| K15 | Links between agents, the relay and etcd take only the cluster's certificate | g/cluster | Held | `dcf5206` |
| K16 | Credential files are readable by their owner alone; ordinary tools can verify an agent's certificate with `ca.crt` | g/cluster | Held | `dcf5206` |
| K17 | A scenario is data: it cannot make an agent run a command or read a path | g/cluster, r/scenarios | Held | `dcf5206` |
| K18 | A connection without token or certificate gets a few seconds and a small buffer; invalid traffic costs a bounded amount of memory | g/cluster, r/guarantees | Held in the cases that had broken it | `dcf5206` |
| K19 | A one-machine run listens on loopback only, with credentials of its own | g/cluster | Held in the cases that had broken it | `dcf5206` |
| K20 | New credentials and a restart revoke access, and saved results stay | g/cluster | Held | `dcf5206` |
| K21 | The rest carry on when a minority of etcd hosts is lost, paused or cut off; one that returns catches up; one that restarts with any disk gets a new member | g/cluster | [Broken](../docs/known-issues.md): while one of three hosts has no member, a pause of another for over 20 s loses the record. Otherwise held through kills, pauses and lost disks of a minority | `dcf5206` |
| K22 | A member that does not answer its own agent for a minute is killed and replaced | g/cluster | Held | `dcf5206` |
| K23 | When all members die, a new etcd forms once a majority of its hosts is back; with no majority the cluster waits and names the hosts that it needs | g/cluster | Held | `dcf5206` |
| K24 | `resume --dead` forms a new etcd once all remaining hosts acknowledge it; a host that was declared dead may return as an ordinary machine | g/cluster | Held, also in the cases that had broken it | `dcf5206` |
| K25 | An operator's etcd is not compacted unless asked; if its quota fills, runs stall and nothing saved is lost; a supervised etcd is always compacted | g/cluster | Held | `dcf5206` |
| K26 | The systemd unit and the Slurm line work as given | g/cluster | Held in the cases that had broken it | `dcf5206` |
| K27 | An agent's `--memory` bounds what clients can make it hold | README, r/http | Held in the cases that had broken it | `dcf5206` |
| K28 | Once `drain` returns, the machine can be erased with nothing lost. It is refused only if too few machines or members of etcd would be left | g/cluster | Nothing was lost; one refusal was needless | `42fa4b66` |
| K29 | Runs outlive a change of hosts, and another cluster's disks stay untouched until `adopt` | g/cluster | [See the later check](outside-check-of-drains.md) | |
| K30 | On SIGTERM an agent ends within `--drain-timeout`, even if all the others get it too | g/cluster | [See the later check](outside-check-of-drains.md) | |

## E. The engine and the balancer

| id | promise | source | latest result | commit |
|---|---|---|---|---|
| E1 | No choice of placement, balancer or pacing changes the output | r/balancing | Held | `dcf5206` |
| E2 | A lost or doubled event cannot be saved: every cut is audited | ARCH | Held. A kernel that was made to lose or double one event failed its audit, and the run ended with the right rows | `dcf5206` |
| E3 | Every pacing limit lies past GVT, so the earliest event can always run and GVT always advances | ARCH | Held in the cases that had broken it | `fd0b632` |
| E4 | A tile's demand counts committed work only; waiting and undone work do not lower a machine's capacity | r/balancing | Held, as far as the moves show: workers that undid over half their work were given LPs | `dcf5206` |
| E5 | A machine that a grid leaves out is taken back when it recovers; a short run on equal machines moves nothing | r/balancing | Held. Of ten equal machines on five cores, the grid then left out one or another in turn | `3f6ff90` |
| E6 | A worker whose state passes 60% of `--memory` sheds tiles; if one stays over 80% with no room anywhere, the run stops and gives the figures | r/balancing | Held in the cases that had broken it | `fd0b632` |
| E7 | Messages of an earlier epoch are ignored, and a false suspicion costs only time | ARCH | Held | `dcf5206` |
| E8 | No clock needs to be right | ARCH | Held in the cases that had broken it | `3f6ff90` |
| E9 | A piece is lost only if a whole fixed group of machines is | ARCH | Held | `fd0b632` |
| E10 | The trace holds at most eight million spans in the coordinator's memory | r/critical-path | Held: it stopped at 8,004,442, since it ends with a whole measurement | `4fd42ca` |

## F. Formats and upgrades

| id | promise | source | latest result | commit |
|---|---|---|---|---|
| F1 | A later build reads earlier results, from version 1 on | r/formats | Held | `dcf5206` |
| F2 | An unknown version is refused by name and left untouched, with the effect that the table gives for each format | r/formats | Held in the cases that had broken it | `dcf5206` |
| F3 | After an upgrade finished runs are served as before; an unfinished one stops, loses nothing saved, and finishes with `--recompute` | r/formats | Held, but for a run that had earlier rules of the road, which has since been [mended](saved-rules.md) | `dcf5206` |
| F4 | Agents of different builds exchange only greetings, and count each other as down | r/formats | Held | `dcf5206` |
| F5 | A record that cannot be read is never overwritten; requests get 503 with the reason; deleting it makes the agents rebuild it | r/formats | Held | `dcf5206` |

## M. Scenarios and models

| id | promise | source | latest result | commit |
|---|---|---|---|---|
| M1 | Every key is checked before anything starts; an unknown key, a value out of range, `nan` or `inf` is refused with 2, naming file, line and key | r/scenarios, g/modelling | Held in the cases that had broken it | `dcf5206` |
| M2 | `--set` replaces or adds a key, also in lists | r/scenarios | Held | `dcf5206` |
| M3 | The processor, the number of workers and their timing never change the output | r/scenarios | Held for workers and timing, on one processor | `dcf5206` |
| M4 | PHOLD follows its written definition; `scenarios/phold.toml` commits 79,814 events and sums to `fdf46eeb9af3b42b` | r/scenarios | Held | `fd0b632` |
| M5 | An LP takes its events by time and then by their `Ord`; rows are ordered by time, LP and emission | g/modelling | Held | `dcf5206` |
| M6 | A handler that panics or calls `fail` stops the run only if that event commits, and the stop names the time and the LP | g/modelling | Held in the cases that had broken it | `fd0b632` |
| M7 | A model that implements the trait gets runs, balancing, checkpoints, `resume` and `verify`, with no code for undoing | g/modelling | Held for `examples/parcels`, through a kill, a lost disk and moving tiles | `dcf5206` |
| M8 | `EarlierRun::read` gives exactly the asked range of an earlier run's rows | g/modelling | Held | `4fd42ca` |

## T. Traffic

| id | promise | source | latest result | commit |
|---|---|---|---|---|
| T1 | Vehicles obey the rules of the road as tabled: free-flow time, order and headway, storage, spillback, green only, merging by capacity | r/traffic | Held. Signals were last tried at `bd93a2d` | `dcf5206` |
| T2 | An incident holds for `from <= time < to` and divides the headway by `capacity`; overlapping ones multiply; at 0 nobody enters or leaves, even by force | r/traffic | Held | `dcf5206` |
| T3 | No vehicle is ever removed: `trips` has exactly one row for each trip, on arrival or at `end` | r/traffic | Held, also in the cases that had broken it | `dcf5206` |
| T4 | The synthetic city has exactly the asked intersections and trips, and each intersection can reach every other | r/traffic | Held | `dcf5206` |
| T5 | For a finished trip, `time - depart - delay_ms` is its free-flow time | r/traffic | Held | `dcf5206` |
| T6 | `traversals` equals the sums of `volume` and of `links`; `link_stats` and `events` mean what the tables say | r/traffic | Held | `dcf5206` |
| T7 | The choice of tables and of `output.bin` has no effect on the traffic | r/traffic | Held | `dcf5206` |
| T8 | A run that reaches `end` exits with 0, and warns if over 5% of trips are unfinished or it was in gridlock | r/traffic | Held in the cases that had broken it | `dcf5206` |
| T9 | The model is right up to its stated limits: trips of 49 days, counts that stop at 65,535, 4 million vehicles in a bin, 4,096 links at an intersection | r/traffic | Held for 4,096 links; the other limits were not tried | `fd0b632` |
| T10 | Samples follow the five changed rules | r/traffic | Held for four rules; that of signals was not tried | `4fd42ca` |

## I. Importing

| id | promise | source | latest result | commit |
|---|---|---|---|---|
| I1 | An imported scenario gives the same results on one machine and on a cluster | g/importing | Held | `dcf5206` |
| I2 | Broken input stops the import with 2, naming file and line, before anything is written | g/importing | Held, also in the cases that had broken it | `dcf5206` |
| I3 | Whatever the files leave open that results depend on is printed as a `guess:`; a unit is a guess unless the user or the files state it | g/importing | Held in the cases that had broken it | `dcf5206` |
| I4 | Every file, column, attribute, matrix, leg or trip that is not used is listed as `not used:` | g/importing | Held in the cases that had broken it | `dcf5206` |
| I5 | Every run, study and comparison repeats the guesses and what was not used: in the terminal, the JSON, the report and Python | g/importing | Held, also in the cases that had broken it | `dcf5206` |
| I6 | An option that would have no effect on the format is refused | g/importing | Held in the cases that had broken it | `dcf5206` |
| I7 | Repeated ids are treated as the table says: both directions, noted or refused, kept once, or all counted | g/importing | Held | `dcf5206` |
| I8 | `skipped_trips.csv` lists every trip that is not simulated, with the reason; `links.csv`, `intersections.csv` and `persons.csv` map numbers to the user's ids, in every results folder too | g/importing | Held | `dcf5206` |
| I9 | The checks of lengths, speeds, capacities, demand and routes repair as a guess or refuse with 2; only `--accept` gets past them, and then every result warns | g/importing | Held | `dcf5206` |
| I10 | A table's trips total right to within one trip, for each origin too; they leave within the period, by the profile; the order of rows changes nothing | g/importing | Held, also in the cases that had broken it | `dcf5206` |
| I11 | `seed` changes only a table's departure times; each trip keeps its number and route; plans' times never change | g/importing | Held | `dcf5206` |
| I12 | Routes that the files give are kept; found routes never pass through a centroid or a TNTP node below the first through node | g/importing | Held | `dcf5206` |
| I13 | An incident affects exactly the named links, or those that pass through its circle | g/importing | Held, also in the cases that had broken it | `dcf5206` |
| I14 | `--without-link` routes every trip around the link, and keeps the numbers of links and intersections | g/importing | Held, also in the cases that had broken it | `dcf5206` |
| I15 | A sample scales capacities and storage; reports and `links.fgb` scale totals up and say so; tables count simulated vehicles | g/importing | [Broken](../docs/known-issues.md): a queue of only a few of a sample's vehicles is too short, so the benefit of ending it is understated | `dcf5206` |
| I16 | Files may be gzipped, and UTF-8 or UTF-16; parallel links, loops and missing coordinates are fine; links that cars cannot use are left out and counted | g/importing | Held in the cases that had broken it | `dcf5206` |
| I17 | GMNS, MATSim, OpenStreetMap, TNTP and OMX files are read by the rules of their sections | g/importing | Held in the cases that had broken it | `dcf5206` |
| I18 | Made-up demand is always warned of | g/importing | Held in the cases that had broken it | `dcf5206` |
| I19 | The import sets `end` so that the trial's trips finish, and passes on a warning of gridlock | g/importing | Held | `dcf5206` |
| I20 | The import takes about 200 bytes for each trip and refuses a table past 500 million; a `network.bin` of unknown version gives 2 and names both versions | g/importing | Held for the refusals. The bytes for each trip were not measured again | `dcf5206` |

## S. Studies

| id | promise | source | latest result | commit |
|---|---|---|---|---|
| S1 | Each run of a study has the four promises | r/studies | Held for the rows of every run, through four power cuts. A sequential study keeps an iteration's table as one part, so those files differ | `dcf5206` |
| S2 | A study or a comparison has one digest, which does not depend on workers, machines, failures or stops | r/studies | Held | `dcf5206` |
| S3 | `resume` repeats no finished run, and goes on from the first unfinished one's last checkpoint | r/studies | Held, except that, to keep S13, another build [repeats the runs of a comparison's unfinished iteration](bugs/resumed-comparison-mixes-editions.md) | `dcf5206` |
| S4 | If every copy of a run's input is lost, the study stops and says so; `--recompute` starts it again | r/studies | Held in the cases that had broken it | `dcf5206` |
| S5 | A comparison needs neither the study's cluster nor, once begun, the study's folder | r/studies | Held in the cases that had broken it | `dcf5206` |
| S6 | A study deletes a run only once no later one reads it, keeps its last four on a cluster, and with `--keep-iterations` keeps all | r/studies | Held | `dcf5206` |
| S7 | Converged, not converged and locked up all exit with 0; `converged` is true only if the last gap is under the goal, and never for an iteration with extra room | g/studies | [Broken](../docs/known-issues.md): where a fork's only ways are short and a little too narrow, a study whose gap is under the goal can be far from equilibrium. A study that swings among full ways ends too high as well, but says that it did not converge | `dcf5206` |
| S8 | `study.json` is kept current and true | r/studies | Held in the case that broke it: studies that earlier builds had left ended with the hours of their `final` | `dcf5206` |
| S9 | The gap follows its exact definition, and can be checked from the study's files to the millisecond; entering a link later never means leaving earlier | r/studies | Held in the cases that had broken it | `dcf5206` |
| S10 | Counts are compared as described: on leaving a link, on the edges of bins, scaled to an hour and by the sample, in both directions of a shared id | g/studies | Held in the cases that had broken it | `dcf5206` |
| S11 | A project changes exactly the links that it names, as it says; `compare` lists them with figures before and after | g/studies | Held in the cases that had broken it | `dcf5206` |
| S12 | `compare` exits with 2 for an ambiguous id, an absolute figure against a guessed unit, or a project that leaves a trip no way; a wrong `[confirm]` is reported | g/studies, r/studies | Held | `dcf5206` |
| S13 | A project that changes nothing saves exactly nothing | g/studies | Held | `dcf5206` |
| S14 | The interval is the sum of the three margins as defined; an interval that includes zero gives the effect `none` | r/studies | Held | `dcf5206` |
| S15 | A project's cost is counted in full even past `end`; lock-ups, trips that never arrive, samples and an effect still moving are warned of | g/studies, r/studies | Held for the cost, lock-ups, unfinished trips and samples; an effect still moving was not tried | `4fd42ca` |
| S16 | Skims hold the fastest time and its distance between every two zones, the same in Parquet and OMX, with null or NaN where there is no way | g/studies, r/studies | Held in the cases that had broken it | `dcf5206` |
| S17 | `routes/` holds the links of every trip; `final/`, `base/` and `project/` are ordinary results folders | g/studies, r/studies | Held, also in [the case that had broken it](bugs/study-takes-anothers-unfinished-folder.md) | `dcf5206` |
| S18 | Totals of a sampled study or comparison are multiplied by its expansion, and the other tables are not | r/studies | Held in the cases that had broken it | `dcf5206` |
| S19 | A ranking, a calibration and a day with a surprise each have one digest, whatever fails | g/ranking, g/calibrating, g/surprises | Held | `42fa4b66` |
| S20 | Work that goes on after a deadline gives the digest that it would have had without | g/nights | Held | `42fa4b66` |
| S21 | A ranking's figure is exactly what `compare` gives with the same seeds and iterations | g/ranking | Held | `42fa4b66` |
| S22 | A study that starts `--from` another, and a comparison in a region, each have one digest; one that is taken further has the digest of one that went so far at once | r/studies | [See the later check](outside-check-of-drains.md) | |
| S23 | A study whose input is only out of reach waits for it for `--patience` | r/studies, r/command-line | [See the later check](outside-check-of-drains.md) | |

## R. Results

| id | promise | source | latest result | commit |
|---|---|---|---|---|
| R1 | Every `run` and `resume` leaves `report.html` unless told not to; it is one file that loads nothing | r/results | Held, also in the cases that had broken it | `dcf5206` |
| R2 | The report counts every row, and its delays, speeds and totals follow their definitions | r/results | Held in the cases that had broken it, and for the waits at origins of a large finished run. Those of an unfinished one were not tried | `dcf5206` |
| R3 | `report` works on a run that has not ended | r/results | Held | `dcf5206` |
| R4 | `--against` needs the same `start`, `end` and bin (and for generated cities the same shape), matches links by the user's ids, and writes only into the first folder | r/results | Held | `dcf5206` |
| R5 | `links.fgb` has a line for each link with a position, in the user's coordinates, with true totals and ids | r/results | Held in the cases that had broken it | `dcf5206` |
| R6 | The live page shows nothing without the token, and keeps the token only as long as the tab | r/results | Held | `dcf5206` |
| R7 | Tables are plain Parquet that DuckDB and pandas read, with `time` a signed 64-bit and `lp` an unsigned 32-bit integer; the page's examples run | r/results, r/command-line | Held. The page's examples were last run at `fd0b632` | `dcf5206` |

## P. Python

| id | promise | source | latest result | commit |
|---|---|---|---|---|
| P1 | `pip install .` gives the command and the package; the wheel needs no Rust | g/python | Held for a wheel that pip built without optimisation, and installed with no Rust on the PATH | `dcf5206` |
| P2 | Each function runs one command, with its keywords as that command's options | g/python | Held | `dcf5206` |
| P3 | `open` opens any run, study or comparison, finished or not; its tables and summary are the folder's | g/python | [Broken](../docs/known-issues.md): an earlier build's unfinished folder can take a stray file for its next part, if only another program has its model. Otherwise held | `dcf5206` |
| P4 | `BadInput` means that nothing was started; `Stopped`, `Interrupted` and `TidewarpError` are raised as tabled; doubts come as `ResultWarning` | g/python | Held in the cases that had broken it | `dcf5206` |
| P5 | After `Stopped`, `Interrupted` or a killed Python, `resume` gives the same results; the program ends with Python | g/python | Held | `dcf5206` |
| P6 | `links()` and the results of studies and comparisons are scaled up for a sample, and a run's tables are not | g/python | Held | `dcf5206` |

## N. Documented limits that are narrower than the specification, or that contradict another document

This is how they stood at `bd93a2d`. [The journal](README.md) says which have since been lifted. The documents behind N7, N18 and N32 to N34 have been corrected.
"Broken" means that a promise above is not kept and could be. "Wording" means that the behaviour is acceptable and a document overstates it.
"Unavoidable" means that no design could do better, or that the specification allows it.

| id | the limit, and where it is stated | against | verdict | why |
|---|---|---|---|---|
| N1 | A run on one machine keeps both copies on that machine (README, r/guarantees 2) | B2, B3 | Unavoidable | One machine has no second. It is stated beside the promise. Such results are not "saved" in the specification's sense, though the summary names a published GVT |
| N2 | Agents with one `--store` keep all copies in that store (r/guarantees 2) | B2 | Unavoidable | The operator chooses it, and it is stated |
| N3 | `resume --recompute` goes back to the start, and may offer fewer rows meanwhile (r/guarantees 3, r/command-line) | B8 | Unavoidable | The operator asks for it after B10's stop, and the lost rows can come from nowhere else. The published GVT must still not fall |
| N4 | A piece is lost if its holders are, which can be two machines of a hundred (r/guarantees 2) | B3 | Unavoidable | No machine holds a whole checkpoint, so "a machine holding its checkpoint" is read piece by piece. The specification asks for two copies only, and allows a stop |
| N5 | A bad copy counts until it is seen, up to three days on a large disk (r/guarantees 2) | B3 | Unavoidable | Decay cannot be seen without reading |
| N6 | While one piece of a finished or queued run is out of reach, its other pieces are not copied again until the run stops (r/guarantees 2) | G9 | Wording | It contradicts "whenever the rule is broken, copies are made", for `--patience` only. The specification is still kept |
| N7 | After etcd is lost, an unfinished run's published GVT is null until it ends, even once every machine has been heard (README, r/guarantees 3) | B2, B7, G17, G20 | Unavoidable, with wording | A disk may come back old, and cannot be told from a current one. So even with every machine heard, any number short of the end might be lower than one already published, and B7 has no exception. The price is that by B2 nothing more counts as saved until the end, though it is on two disks. G17 promises "that GVT or a later one", or 503, and should name the null |
| N8 | After etcd is lost, fewer rows may be on offer than before (r/guarantees 3) | B3, B8, H6 | Unavoidable while the holders are away; wording otherwise | The rows come back the same, and a reader waits. But a status with fewer `rows` is an older answer, which H6 says is never given |
| N9 | After etcd is lost, a run goes on from an earlier checkpoint if the last is out of reach (r/guarantees 3) | B8, B10 | Unavoidable | The cluster cannot know that a later one existed. The state is whole and the output exact. If the later manifest is known and a piece of it is gone for good, recomputing it silently is kinder than B10's stop, and changes no result |
| N10 | After etcd is lost, a finished run may be listed as queued or running again (r/guarantees 3) | H6, B7 | Unavoidable while its last manifest is out of reach | Nothing in reach shows that it had finished. With the manifest on one disk, "queued" is a wrong word for it |
| N11 | After two losses of etcd, an earlier resumption may undo a later cancel (README, r/guarantees 3) | G28, H15 | Broken | An acknowledged command is undone although the disks that show it are heard. Letting the cancel win whenever the two cannot be ordered is always safe: it costs one more `resume` |
| N12 | A cancelled or deleted run may go or show again while every disk that shows the command is unheard (r/guarantees 3) | G28, G29 | Unavoidable | The only other choice is to serve nothing until every machine is back. The list says that it is incomplete |
| N13 | After etcd is lost, the list may omit a run that only absent, unlisted machines hold, with no warning, and its id gets 404 (README, r/guarantees 3) | G26, H3, H7, B3 | Broken | "No run is forgotten", and 404 means that there is none. It is avoidable: a submission could be acknowledged only once a listed host has it, or has the names of its holders |
| N14 | While a host lacks its etcd member, a pause of another makes the agents form a new etcd (README, r/guarantees 3) | K21, ARCH "cuts and pauses alone never lose the record" | Unavoidable, with wording | With one member of three gone and one paused there is no quorum, so the choice is to wait or to form anew. Forming anew is safe only as far as N7 to N13 are, and only if the paused member can never serve the old record again |
| N15 | `salvage` may give rows past the published GVT, and a later one fewer (r/guarantees 3) | B2, B7 | Unavoidable | A disk cannot show what was published. The rows are exact, and no GVT is claimed |
| N16 | The live GVT of `/overview` goes back (r/guarantees 3) | B7 | Unavoidable | It is not the published one, and is labelled |
| N17 | Without a majority of etcd's members a run cannot record a stop, and waits (r/guarantees 4) | B9 | Unavoidable | A minority cannot tell whether the rest go on. It is kept as long as the answers name the missing hosts and the command exits with 3 |
| N18 | A cluster of two stops when its first host does (README, g/cluster) | B3, G31 | Unavoidable, with wording | Two machines have no majority without one of them, and one machine cannot keep two copies. Saved rows on the second are then readable only by `salvage` or after `--dead`. G31 does not name the exception |
| N19 | If most etcd hosts are gone for good, an operator must say so, though that may be 3 machines of 100 (README, g/cluster) | G31, G20 "no operator is needed" | Unavoidable | They cannot be told from a partition. The specification allows a stall |
| N20 | Old etcd hosts that return out of reach of the rest after `--dead` form a second cluster (g/cluster); an operator's etcd must not be restored (r/guarantees 3) | B7 | Unavoidable | Both are false statements by an operator, and are warned of |
| N21 | After hosts are declared dead, etcd's members are not spread over the zones again (README) | G36, K4 | Broken | Both promise without exception that a run outlives any one zone. The remaining hosts' zones are known |
| N22 | Three of 100,000 simulated fault seeds fail: one stop for a reason that no longer held, two runs left waiting (README) | G31 to G37 | Broken | A needless stop and two needless stalls. The specification allows a stall, but the documents promise to carry on |
| N23 | A worker that is deadlocked or frozen through its control group is replaced only after `--worker-timeout` (README) | C26 | Unavoidable | From outside it looks asleep, and the option says so. It is kept if the run does go on after that time |
| N24 | A machine that pauses for 0.4 s is taken for lost; every failure or join restarts all workers (README) | B8 | Unavoidable | The specification allows going back to the last checkpoint |
| N25 | The memory budget cannot shrink the model's state; the queue does not add up the memory of runs that overlap (README) | B9, B12 | Unavoidable for one run; broken if the queue's own choice exhausts a machine | One run is stopped with the figures. But the queue starts runs of four classes together unasked, and reused workers keep their memory, so a run may be killed instead of stopping and saying so |
| N26 | An agent's budget does not bound a checkpoint's state and rows as they pass through it (README) | B12, K27, ARCH "what comes from outside is bounded" | Broken if an ordinary scenario can exhaust an agent | Rows between two checkpoints grow with the interval, and the specification names memory growth as a failure to prevent |
| N27 | etcd's peer port does not limit how many unauthenticated connections wait (g/cluster) | K18 | Wording | r/guarantees says without exception that invalid traffic costs bounded memory |
| N28 | The balancer has no reliable gain on calm machines or a narrow hot spot, and one slow machine in a grid cannot be relieved alone (README, r/balancing) | B14 | Unavoidable here | It is a matter of speed, and is stated |
| N29 | Four coordinators lost in a row stop a run that has machines and copies enough (r/guarantees 4) | G31, README promise 4 | Wording | It guards against a run that kills its coordinator. The specification allows only a stall or a rollback here, but nothing is lost and `resume` carries on |
| N30 | After an outage longer than `--patience` the run needs `resume`; a command that exits with 3 after `--wait` may leave its run going (r/guarantees 4) | G32, G33, C1 | Unavoidable | The first is B9's stop. The second cannot be known from outside |
| N31 | Under a new build an unfinished run must be recomputed from the start (r/formats) | B8 | Unavoidable | An upgrade is not a failure, and nothing saved is lost |
| N32 | The token "lets its holder submit, read and cancel runs" (g/cluster), but it also deletes runs and declares hosts dead (r/http) | K15 to K20 | Wording | The page on security understates what the token can destroy |
| N33 | Exit code 2 is listed for "a busy cluster" (r/command-line), but a busy cluster queues the run (g/cluster) | C1, K8 | Wording | One of the two is stale |
| N34 | "Nothing is removed until someone runs `tidewarp delete`" (g/cluster), but a study deletes its iterations (r/studies) | G14 | Wording | r/guarantees has the exception |
