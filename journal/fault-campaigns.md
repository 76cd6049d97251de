# The fault campaigns up to `ca1633c`

This is the record as it stood at that release. [fault-tests.md](../docs/evidence/fault-tests.md) has the present results.

Two checks test the promises in [guarantees.md](../docs/reference/guarantees.md). The
[black-box check](../testing/blackbox/README.md) was written from the documents alone, and judges what clients see while
real processes fail. The deterministic simulator runs the same protocol code over a fake network, clock and disk. This page
records each campaign with the commit that it tested, so older entries describe older code.

## The present results

[promises.md](promises-checked.md) has the latest result for each promise, and every check from outside since `bd93a2d`, with its failures.
The bugs that are open are under the [known issues](../README.md#known-issues).

The last check from outside was of `dcf5206`. It had seven storms, 28 stories, the small cases of most promises, and the whole main job, which kept its pinned digests through killed workers, a killed coordinator, a pause and a lost disk.
Five more storms, two stories and the upgrades were then played at `e7cab94`. In none of those was a saved row lost or wrong, and no GVT fell. These failed:

| failure | now |
|---|---|
| A stopped folder's summary counted fewer rows than it held, after a killed command and a lost record | [Mended](bugs/summary-counts-fewer-rows-than-its-folder.md) since |
| In an aimed case, an earlier build's disks from another cluster **destroyed a run** that only an unlisted machine had | [Mended](bugs/strays-destroy-an-unlisted-machines-run.md) at `e7cab94`, where the case passed |
| In another, a run on such disks **answered for one with the same id** | [Mended](disk-identity.md) |
| The reproducer of etcd's memory ran out of time, two runs short of its 2,000, and within its limit until then | It was not played again, so it has no verdict |
| Another reproducer lacked a Python package. Several of the checker's own scripts or command lines were wrong, or missed their situation, at first | Each was put right and played again, with the results above |

Nothing was left out for want of time. But no case was aimed at B13, B14, G11, C13, K14, E3, E5, E6, E8 to E10, M4, M6, M8, T9, T10 or S15, which keep their earlier results,
and the story `relays` and the reproducers that compile a model were not played.

The check of `442a910` had ten storms, 28 stories, and the whole main job, which kept its pinned digests through killed workers, a killed coordinator, a pause and a lost disk.
No saved row was lost or wrong, and no GVT fell. These failed:

| failure | now |
|---|---|
| An earlier build's run on workers could not be finished, if its rules of the road had changed | [Mended for its folder](bugs/earlier-rules-are-not-recomputed.md), and [on its cluster](saved-rules.md) |
| `resume` wrote a setting into such a folder, which the build that began it then refused | [Mended](bugs/resume-locks-out-the-build-that-began.md) |
| Such a run whose command had been killed got an empty table that it never had, and could not be fetched | [Mended](bugs/killed-command-gets-a-table-too-many.md) |
| The story `long-dead` ran out of time. Its agents logged that their workers got almost no time on a core, as up to ten checks shared four | The story needs a core of its own. It was played once more with fewer beside it, and passed |

The check before that went from `2e58b37` to `baecd74`. Its 28 storms and 40 plays of stories broke nothing. Cases that were aimed at single promises found these:

| failure | seen at | now |
|---|---|---|
| **Saved rows were lost.** A checkpoint that a stop had overtaken took the place of the run's own, after a power cut and two lost disks | `04323e0` | [Mended](bugs/overtaken-checkpoint-hides-the-saved-one.md) |
| **The same**, if a host was late after that power cut | `ae57d6a` | [Mended](bugs/overtaken-checkpoint-hides-the-saved-one.md). At `886a668` its case passed three times |
| An agent did not start on a disk that was read-only or quite full | `04323e0` | [Mended](bugs/agent-does-not-start-on-a-read-only-disk.md) |

Two older failures were each seen once, and are unexplained. A list of runs that stalled for 90 s did not recur in 42 tries on that build, or in 90 on a later one. An agent that was found dead
after a pause has not recurred in any storm since, and the storm now fails if one ends. [Recovery takes as long as it did](earlier-timings.md#what-the-fixes-since-bd93a2d-cost).

Of the last 100,000 fresh seeds three failed, on bugs that are open. **No campaign of 100,000 has passed** since the simulator began to [draw more faults](bugs/faults-that-were-never-drawn.md).
No seed gave a wrong row or a GVT that fell. [The journal](bugs/seeds-that-still-fail.md) says what became of those that failed.

| commit | first seed | seeds | failed | mended since |
|---|---|---:|---:|---|
| `8451d48` | 84,000,001 | 30,000 | 6 | A published tail that was deleted, and a stopped run that gained rows |
| `31c5bff` | 85,000,001 | 100,000 | 22 | A cancel that was undone, lost settings, and two commands that were wrongly refused |
| `88fef5b` and [one more fix](bugs/late-resumption-after-another-build.md) | 86,000,001 | 30,000 | 4 | All, as are the rest of those above |
| Early forms of `6771477` | 100,000,000 and 100,100,000 | 32,000 | 6 | All. Three came of an unfinished fix, and one undid a cancel |
| `3320d53` | 100,200,000 | 20,000 | 1 | It was stuck, and passes since the fixes for stuck seeds |
| `7d0a6bf` | 100,300,000 | 25,000 | 2 | Both: one stuck, and a resumption that was wrongly refused |
| `ab887bd` | 100,400,000 | 25,000 | 0 | |
| `b07782b` | 100,500,000 | 20,000 | 0 | |
| `5e79a1e`, before it was rebased | 100,600,000 | 30,000 | 0 | |
| `569a2a2` | 100,700,000 | 15,000 | 1 | [A lifted cancel that came back](bugs/lifted-cancel-returns-in-mid-upgrade.md) |
| With that fix | 100,800,000 | 8,000 | 2 | Both. In one [two builds contended for the office](bugs/builds-contend-for-the-office.md), and in the other the checker was wrong |
| Early forms of `1e2576f` | 130,000,000 and 130,100,000 | 27,000 | 1 | [The checker was wrong](replaced-tests.md) |
| `aebec55`, before it was rebased | 130,200,000 and 130,300,000 | 26,000 | 2 | Both: [cured machines that stayed shunned](bugs/cured-machine-stays-shunned.md), and [a run that crept on without room](bugs/run-creeps-on-without-room.md) |
| `462deb3` | 130,400,000 | 20,000 | 0 | |
| `886a668` and one more fix | 130,500,000 | 12,000 | 1 | In part: [a build that tied gave way only once](bugs/tied-build-gives-way-only-once.md) |
| With that fix | 130,600,000 | 30,000 | 1 | [A paused coordinator removed a spare copy](bugs/paused-coordinator-discards-a-scenario.md) |
| `442a910` | 160,000,000 | 100,000 | 4 | All. Two were copies that came late, and in two the checker was wrong |
| `442a910` | 161,000,000 | 100,000 | 4 | Three were false alarms. [A build that ties](bugs/tied-build-gives-way-only-once.md) is open |
| `2d43629`, before it was rebased | 162,000,000 and 163,000,000 | 64,000 | 1 | [A stop before the patience was over](bugs/lack-of-room-shortens-another-wait.md) |
| `7397866`, whose kernel and protocols are the present ones | 164,000,000 | 100,000 | 3 | None: a build that ties, [a list that does not name a guest](bugs/list-does-not-name-a-guest.md), and [a slow coordinator](bugs/slow-coordinator-stalls-a-run.md) |

At `e7cab94` all 122 reproducers of the bugs of `bd93a2d` said that their bug was gone, and at `aad7951` all 69 planted bugs were caught in one pass.

The tests with real processes were also run again and again at a load of 50 to 200 on 32 cores. The cluster tests failed in three runs of five, and the end-to-end tests in two of five.
Five of those seven tests [blamed a starved machine](bugs/tests-blame-a-starved-machine.md), [one met a race, and one was a fault of the test](bugs/tests-that-failed-under-load.md).

A check from outside began at `79c8876`. Its twelve storms and sixteen stories broke nothing, even with disks whose calls failed at random. Cases that were aimed at
commands, results folders and another cluster's disk [broke thirteen promises](promises-checked.md#the-checks), and one of them lost a finished run.

The next went from `7bedfd4` to `5b8e83d`. Its eight storms and seven stories broke nothing. Of the cases that had failed before, only the one of a user's files in a local study
still did, until `5b8e83d` mended it. But variants of them found [more](promises-checked.md#the-checks), of which the worst gave repeated rows from a folder of `bd93a2d` with a stray file in it.
Once, after a change of hosts and a power cut, a cluster gave no list of runs for 90 s, and that is unexplained.

## Which check tests which promise

Names in italics are functions in [`judge/promises`](../testing/blackbox/judge/promises), and every story is held to all of them.
The stories named are those that put a promise to the test. The simulator's checks are [listed below](#the-deterministic-simulator).

### The four promises, as [guarantees.md](../docs/reference/guarantees.md) spells them out

| promise | judged by | stories |
|---|---|---|
| 1. Every row is the sequential run's, from a stream, a part, `follow`, a folder or `salvage` | *rows equal the sequential runs*, *salvage names the gvt of its rows* | All |
| So are the digests, the events and the totals | *finished results are whole* | All |
| Exactly the rows before the published GVT are saved | *exactly the rows below the gvt are saved*, *exactly the saved whole parts are listed* | All |
| The parts are the sequential run's, byte for byte, and a finished folder holds nothing else | *parts follow from the scenario alone*, *a finished folder holds exactly the runs rows* | `other-settings`, `folders` |
| 2. A piece is on two machines before its GVT is published, and never changes | *saved parts are on two machines*, *parts never change* | `stops` |
| It survives while one holder does, and `salvage` reads it | *saved rows outlive any one disk*, *no saved row leaves an intact disk*, *other runs keep their results* | `processes`, `empty-disk`, `many-runs` |
| Lost copies are made again, in two zones, though nobody reads them and other runs are at work | *lost copies are made again* | `disks`, `zones`, `vanished`, `restarts`, `earlier` |
| 3. No row is skipped or repeated, and a clean end means the whole table | *rows equal the sequential runs*, which compares by position; *rows are in timestamp order*, *a clean end means the whole table* | All |
| The published GVT never goes back, and an unsure agent says 503 | *the gvt never goes backwards*, *no other runs gvt goes backwards*, *an unsure agent says 503*, *salvage calls no gvt published* | `network`, `ids`, `processes` |
| It is withheld only after etcd has lost its contents, and then until the end | *the gvt is withheld only while catching up*, *no row is withdrawn under one record* | `old-disks`, `late-disk`, `long-dead`, `operators-etcd` |
| 4. A run outlives kills, pauses, partitions, power cuts, bad disks, sick machines and the loss of a zone | *runs recover unless they cannot*, which fails on a hang and on any stop that no fault justified; *nothing panics or fails an audit*, *a slow machine breaks nothing* | `processes`, `network`, `disks`, `sick`, `zones`, `relays` |
| Otherwise it stops, tells every kind of client why, and waits for `resume` | *a stop is loud and says why*, *a manifest is called lost only if it is*, *a stop lasts until resume*, *a stop withholds no saved row* | `stops`, `manifest`, `sick`, `memory` |

### Promises of the [API](../docs/reference/http.md), the [commands](../docs/reference/command-line.md), [clusters](../docs/guide/cluster.md) and [studies](../docs/reference/studies.md)

| promise | judged by | stories |
|---|---|---|
| No run is forgotten. A list that may be incomplete says so, and `runs` then exits with 1 | *no run is left out in silence*, *no run is made up*, *an unheard host is admitted*, *a list is doubted only after the record is lost* | `many-runs`, `ids`, `deletion` |
| A submission, cancel or deletion is on two disks before it is acknowledged | *one disk acknowledges nothing*, *a cancel is not forgotten* | `operators-etcd`, `manifest`, `cancel`, `ids`, `deletion` |
| A command may be repeated, and an id has one scenario | *an id belongs to one scenario* | `ids` |
| A running or queued run cannot be deleted, and a refusal costs it nothing | *only a run that is over can be deleted*, *no run is left out in silence* | `deletion` |
| A deleted run stays deleted, its id is never free, and absent machines free its space too | *a deleted run stays deleted*, *a deletion frees every disk* | `deletion` |
| The queue keeps its order through the loss of the coordinator or of etcd, and a run of another size does not wait | *queued runs take their turns*, *runs are listed oldest first* | `queue` |
| A study has one digest, `resume` repeats none of its runs, and it leaves only its last four | *a study has one digest*, *a study leaves only its last four runs* | `study` |
| The operator's etcd is not compacted unasked | *the operators etcd keeps its history* | `operators-etcd` |
| No request but `/health` and `/live` works without the token, nor without TLS | *strangers get nothing* | All |
| The exit codes of `run`, `resume`, `status`, `cancel`, `delete` and `verify` | *commands exit as documented* | `processes`, `disks`, `deletion`, `folders` |
| Workers and etcd die with their agent; idle workers are ended; a new or cured machine gets work; a sick one is left out | The story waits for each of these, and reports a hang if one does not happen | `processes`, `idle-workers`, `disks`, `sick` |

### Promises that are not judged from outside

| promise | checked by |
|---|---|
| Synced writes outlive a power cut; more than two copies; a copy that decays unseen; four lost coordinators stop a run | The simulator |
| The times within which a bad copy is seen | The simulator. The black-box check demands the repair, and times nothing |
| Links between machines need the cluster's certificate; garbage costs bounded memory | `crates/cli/tests/cluster`, `scripts/fuzz.sh` |
| `resume --dead` after most of etcd is gone; `--store`; `--machines`; a run that cannot fit; a submission without a lineage; upgrades | `crates/cli/tests/cluster` |
| A local run leaves no process behind; Ctrl-C leaves a run to resume; `verify` names the first difference | `crates/cli/tests/end_to_end` |
| A study that has lost an input stops; a comparison has one digest | `crates/cli/tests/end_to_end`, on one machine only |

## The black-box check

### With reused worker processes

These came after the changes to tombstones, cancels, the census, etcd's supervisor, the queue, `salvage` and the relay, and after worker processes began to outlive
their epochs. Someone who wrote none of the system played them, six to eight at a time on ten cores, some beside a build. Every pass is listed, and none was repeated.

| code | build | stories | runs | faults | rows compared | failed |
|---|---|---|---:|---:|---:|---|
| `d7b6a85` | Debug | The short form | 25 | 75 | 237,943,909 | None |
| `d7b6a85` | Debug | `idle-workers`, which is new | 1 | 6 | 3,049,146 | None |
| `d7b6a85` | Debug | `memory`, and seeds 401, 416 and 501 to 503 | 19 | 83 | 391,608,364 | None |
| `c93a18a` | Debug | Seeds 504 to 512 | 33 | 150 | 625,700,991 | None |
| `d7b6a85` | Release | `many-relays`, and seeds 513 to 516 | 13 | 116 | 194,951,621 | None |
| `c93a18a` | Debug | The short form, with `idle-workers` | 27 | 81 | 241,725,709 | None |
| `c93a18a` | Debug | Seeds 517 to 520 | 14 | 64 | 309,607,911 | None |
| `0daee85` | Debug | The short form, with `idle-workers` | 28 | 81 | 246,737,957 | None |

The judge gained [one demand](replaced-tests.md#the-second-reading-of-the-change-to-salvage) meanwhile, and all these histories were held to it. Twelve
readings by `salvage` before the last pass had rows past all that clients had been told, as when seeds 401 and 416 failed. None of those came in the new plays of these two seeds.

Apart from these, three agents ran `bulky.toml` and then 301 small runs, one after another. Each kept the same worker process throughout, and its memory, descriptors
and mappings did not grow. Nor did its memory shrink: it held the large run's 150 MB to the end, since it was never idle for a minute.

**Not all the limits that guarantees.md has gained since `8edb96d` are beyond cure.** This comes from reading. None of them allows a wrong row or the loss of a saved one.

| limit | verdict |
|---|---|
| `salvage` may run ahead of the published GVT | No system could avoid it |
| A refused submission may have an unknown outcome | No system could avoid it |
| A member of etcd that is silent for a minute counts as dead | Some such time is needed, by any system that replaces members by itself |
| While a host lacks its member, a paused host may be taken for dead | A choice. Waiting would keep the record, but would never end if the host is dead. It costs the run its published GVT until the end |
| A new record may offer a checkpoint that proves incomplete, and then fewer rows | It narrows what was allowed before. It could be avoided by offering nothing until the pieces have been found |
| A cancelled run can go again while every disk that shows the cancel is unheard | The price of carrying on without absent machines |
| Of a cancel and a resumption that cannot be ordered, the higher epoch wins | It was a gap, and is [closed](bugs/resumption-undoes-a-later-cancel.md) |
| An unlisted machine that no heard manifest names is not waited for | It was a gap, and is [closed](bugs/complete-list-omits-a-guests-run.md) |

### The passes after the exemptions were narrowed

Someone who wrote neither the system nor the check [narrowed its exemptions](replaced-tests.md#the-narrowed-exemptions), and then played these
with the debug build, four or five at a time on eight cores. Every pass is listed. None gave a wrong row.

| code | stories | runs | faults | rows compared | failed |
|---|---|---:|---:|---:|---|
| `8edb96d`, with 503 for a listed part | The short form | 27 | 75 | 241,009,234 | `manifest`, `network` |
| The same | Seeds 306 and 401 to 405 | 24 | 150 | 410,725,640 | `seed-401` |
| `6611bc3` | Seeds 406 to 412 | 27 | 170 | 454,417,054 | None |
| `36984b7` | The short form | 27 | 75 | 239,462,185 | None |
| `36984b7` | The random stories of seeds 413 to 416 | 17 | 64 | 322,332,217 | `seed-416` |
| `95dee99` | The short form | 26 | 75 | 238,726,956 | None |

- In `manifest`, a command's summary [had an earlier GVT](bugs-found.md#a-summary-with-an-earlier-gvt) than another client had been told. Mended in `da4cb7f`.
- In `network`, a link was cut for under 6 s, the coordinator was paused as the cut ended, and the other two formed a new etcd. That was before `7886928`, which
  [keeps such members](keeping-members.md). The story has been played once since.
- In `seed-401` and `seed-416` a fault stopped the run after a manifest had reached a disk, and before it was published. `salvage` read that checkpoint's rows,
  which were right, and called its GVT published, while agents went on naming the one before. `salvage` no longer makes that claim, and
  [the promise and the judge were changed](replaced-tests.md#salvage-and-the-published-gvt) so that a salvaged row is no proof of publication.
  The two histories were judged again, and that page has the results. Both seeds have [since passed](#with-reused-worker-processes).

### The first passes without excuses

At `416a387`, every story kept every promise. Each was played once, with the debug build, three at a time on four cores of a busy machine.
The changes to the balancer from `cc6e5dd` on came later, and this pass does not cover them.

| | stories | runs | faults | rows compared | time |
|---|---:|---:|---:|---:|---:|
| `check.py` | 24 | 25 | 75 | 234,613,172 | 340 s |
| `check.py --seeds 306 307` | 6 | 9 | 83 | 152,940,896 | 251 s |

Shortly before, the short form also passed on two cores, in 636 s. It has not been timed on more than four.

**A later pass failed.** At `2a873a6`, `zones`, `processes` and `relays` passed, and `network` failed. The link between two of three machines had been
cut for 8 s, and was mended just before the third was paused. The two gave up their etcd members and formed a new etcd, though no member had died.
The run stalled for about 13 s, named no GVT from then on, and finished with the right rows. The judge used to excuse this.
[The cause](bugs-found.md#a-member-given-up-as-its-cut-ended) was a wait that was counted from the wrong moment. It is mended, and a simulated
test fails without the cure. The unchanged story was then played eight times and passed each time, which shows little, since it had failed only once before.
Two other timings of the same faults still lost etcd in simulation, until [members were no longer given up for lack of a quorum](keeping-members.md).

That was the check's first day [without its excuses](black-box-excuses.md), and three passes before this one failed. None gave a wrong row
or a GVT that fell. The journal also says where the judge itself was wrong.

| story | what was wrong with the system | mended in |
|---|---|---|
| `ids` | A finished run was called running after a power cut, and held up the queue | `e651e19` |
| `seed-302` | A manifest that had just been replaced was called lost | `957941c` |
| `seed-306` | A run that was cancelled while catching up claimed rows that were gone | `416a387` |

### The pass that timed out

At `65c9b0c`, someone who wrote neither the system nor the check ran its stories and seeds 916271 and 916272, once, on six cores of a busy
machine. That was 29 runs, 69 faults and 418,990,281 rows, with no wrong row and no GVT that fell. **It failed all the same:** the story
`earlier` timed out after 180 s, while its run was still saving and had 97% of its rows. The story
[needed more processor time than it had](black-box-excuses.md#the-timeouts), and has been replaced.

### The later passes

After the faults found by [the first check](#the-first-check) were fixed, someone who wrote neither the system nor the check
ran it again with fresh seeds. `746c8de` differs from `4a58760` in one
fix, for an etcd that is formed afresh. Each pass was run once. The passes on real machines used 22 machines of 2 cores and a
client, and ran the whole main job.

| | one machine, seeds 101 to 112 | real machines | one machine, seeds 113 to 124 | real machines, short |
|---|---:|---:|---:|---:|
| Code | `4a58760` | `4a58760` | `746c8de` | `746c8de` |
| Runs | 55 | 3 | 85 | 1 |
| Faults that landed before their run ended | 153, of 26 kinds | 17, of 17 kinds | 142, of 26 kinds | 5, of 4 kinds |
| Rows compared with the oracle's | 210,249,184 | 2,864,914,881 | 316,134,237 | 848,389,424 |
| Answers checked for the order of GVTs | 49,284 | 57,418 | 40,142 | 14,018 |
| Streams opened | 4,403 | 682 | 4,203 | 175 |
| Parts and lists of parts compared with earlier ones | 11,327 | 4,609 | 9,821 | 1,151 |
| Salvages without one disk | 72 | none | 48 | none |
| Requests without the token | 4,754 | 1,178 | 3,814 | 224 |
| Wrong, missing or repeated rows; GVTs that fell | 0 | 0 | 0 | 0 |
| Other breaches | 0 | 0 | **7, from two causes** | 0 |

The long pass on real machines had the faults of the first check, listed below, with one power cut to all. In the short one a machine was cut
off, two were destroyed, of which one was an etcd member's, and the power was cut to all twice.

**The third pass failed, from two causes.**

1. Seed 122 broke *parts never change* six times, though no part changed. After etcd was formed afresh, `GET /runs` answered
   200 without a finished run that had not yet been entered again. It should have answered 503. When that run came back into the list, the
   recorder took it for the one just submitted, and compared its parts with another run's results folder. In the other 139
   local runs, the run that was watched is the one that `run.json` names. The recorder should read the id from there.
2. Seed 114 broke *runs recover unless they cannot* once, though every run finished. The town took 0.6 to 0.7 s, so four times
   in a row it was over before all of the operator's etcd could be killed. The check gave up, and did not inject that seed's
   remaining faults. The town was too short a load for a fast machine.

Since `0fbfd88` an agent answers 503 to `GET /runs` while its disk has a run that the record lacks. An agent whose disk lacks the run can
still leave it out. The check was changed in two ways: its town has a longer day, and it reads the id from `run.json`. A reviewer
found that the second change had dropped the requirement that a new run be listed. That requirement was put back, and the check
now also fails if the list changes in any other way. On one machine at `0fbfd88`, seeds 114, 122, 125 and 126 gave 26 runs, 53 faults, 320,337,759 rows and no breach.
A short pass on 22 real machines at `f93e06a` compared 859,527,801 rows with no breach, while a machine was destroyed, the
power was cut to all, and the coordinator was cut off. An author of the system ran that one. The long pass was not repeated.

### The first check

Both columns are from builds of `cea8fe8` before it was rebased. The build on the real machines was the older of the two.

| | one machine, `check.py --seeds $(seq 1 24)` | 22 machines of 2 cores and a client |
|---|---:|---:|
| Load | PHOLD and a town, on 5 to 8 agents | The whole main job |
| Runs | 62 | 3 |
| Faults that landed before their run ended | 297, of 25 kinds | 17, of 16 kinds |
| Rows compared with the oracle's | 235,747,738 | 2,794,379,297 |
| Answers checked for the order of GVTs | 85,180 | 71,878 |
| Streams opened | 7,736 | 3,112 |
| Parts and lists of parts seen not to change | 23,109 | 4,419 |
| Salvages without one disk | 105 | none |
| Requests without the token | 7,916 | 2,115 |
| Wrong, missing or repeated rows; GVTs that fell | 0 | 0 |
| Other breaches | 0 | 2, below |

On the real machines every fault began between 06:30 and 09:00 of the simulated morning. The coordinator's machine and an etcd
member's were destroyed. A machine was paused and woken. The coordinator was cut off, a machine was cut one way, and so was one
link both ways. All got 10 to 20 ms of delay and 1% loss. The power was cut to one, and twice to all. An old and an empty disk came back, a
disk was filled, a machine was added and the run was cancelled. Both holders of a part were wiped, and machines were taken away until
the state did not fit. All three runs finished with the pinned digests.

1. After the first power cut to all, a mistake in the script left the agents off for over three minutes. `run` and `follow` gave up
   as documented, seven times in all, and the judge counts each. The run went on by itself once the agents were started.
2. A finished run was not repaired while the next one ran. Its lost copies were not made again, and after a power cut it answered 503 for
   the 137 s that its readers kept asking. This has since been [fixed](bugs-found.md#by-the-black-box-check).

On one machine the check cannot drop unsynced writes, or add delay and loss. The real machines and the simulator do both.

To show that the check can fail, `testing/planted-bugs/run.sh` puts known bugs into a copy of the code:

| planted bug | caught by |
|---|---|
| `publish-after-one-copy` | *saved parts are on two machines* |
| `repeat-a-row` | *rows equal the sequential runs* |
| `answer-without-etcd`, a stale agent | *the gvt never goes backwards* |
| `end-a-stopped-stream-cleanly` | *a clean end means the whole table* |
| `withhold-the-gvt-after-any-fault` | *the gvt is withheld only while catching up* |
| `start-one-run-too-many` | *queued runs take their turns* |
| `hide-the-doubt-of-a-list` | *a deleted run stays deleted* |
| `keep-idle-workers` | The story `idle-workers`, as a hang |

## The deterministic simulator

`testing/simulator` runs the real agents, workers and kernel over a fake network, clock, register and disks. A seed draws the
model, the cluster, the settings and up to twelve faults of thirty kinds. Once they have healed, the run must end with
the sequential result and all its copies, or stop for a reason that is true.
[The journal](simulator.md) says how it works and what it leaves out.

| promise | what is checked, in every seed |
|---|---|
| 1 | Each published manifest has the oracle's rows and event digest up to its GVT. No announced GVT passes work that a worker has reported. No audit fails |
| 2 | At the moment of publishing, the manifest and each piece are synced and intact on `copies` disks. The system never deletes or changes what is published |
| 3 | The recorded GVT never falls. No agent tells a client less than was published when it asked, or denies the run. Clients read the oracle's rows, in order |
| 4 | Nothing runs or finishes with a piece missing. Each stop's reason is true. A run that can do without a fault's victims does not wait for them |

`cargo test` runs 1,200 seeds, one with 600 workers, and scripted cases: a tile moved again in transit, moved back, and
moved in the middle of a rollback; an anti-message that overtakes its event; and a forwarded event dropped, one
doubled and an anti-message dropped, each of which the audit must catch. Others lose the register with old and empty disks,
after machines were destroyed, and with forty runs on the disks. It also runs the [kept cases](kept-cases.md) in
`testing/simulator/cases`. Each is a plan that once failed, and must show that it still brings about the same situation.

**No campaign of 100,000 fresh seeds has yet passed under the present checker.** These are the latest, since the queue began to give allotments.
None of their seeds gave a wrong row or a GVT that fell.

| commit | first seed | seeds | failed | what they were |
|---|---|---:|---:|---|
| `d7b6a85` | 60,000,001 | 100,000 | 14 | Twelve [errors of the checker](replaced-tests.md#after-the-first-long-campaign-with-allotments), a false stop and a stall. All [mended](bugs-found.md#the-first-long-campaign-with-allotments) |
| Part of the change in `540d101` | 61,000,001 | 40,000 | 2 | A deleted run in a list, and an allotment that shrank. Both mended |
| `540d101` | 62,000,001 | 100,000 | 3 | **Not mended.** 62,046,980 stops a run and blames a disk that has had room again for 13 s. In 62,074,660 and 62,086,984 a run saves nothing for 40 s, though it could go on |

The last was run as ten batches of `tidewarp-simulator --from FIRST --seeds 10000`, and took 2.9 billion steps and 1,814 simulated hours.

These are the six before them. The last three of those had
[a stricter one](simulator.md#a-third-look-at-the-checker), and took over 2.3 billion steps and 1,800 simulated hours each. Seeds
draw other plans as faults are added, so replay each at its own commit.

| commit | first seed | failed | what they were |
|---|---|---|---|
| `e91002b` and the change in `838c1ca` | 7,000,001 | 19 | Six false stops, five repeated log lines, two very slow runs, an omission from a list, and five errors of the checker. All mended |
| `f042826` | 8,000,001 | 23 | Eighteen repeated log lines, three pieces with too few intact copies, a false stop, and an error of the checker. All mended |
| `65c9b0c` | 12,000,001 | 5 | Four false stops and an omission from a list. All mended |
| `b7a4fc2` | 30,000,001 | 4 | Three cancels that were confirmed from too few disks, and a false stop. All mended |
| `c77693c` | 31,000,001 | 3 | An error of the simulated operator, an error of the checker, and [an omission from a list](bugs-found.md#two-lists-that-omitted-a-run). All mended |
| `f737b27` | 42,000,001 | 1 | [A cancel that was confirmed from an old finish](bugs-found.md#a-cancel-confirmed-from-an-old-finish). Mended |

That last seed is 42,085,032, and is kept as `cancel-after-a-finish-that-was-undone`. Just before that campaign, 30,000 seeds from 41,000,001 passed
on the same change before it was rebased. That campaign was cut short because the checker had been made stricter meanwhile.
After the last mend, 15,000 fresh seeds from 43,000,001 passed. None of these seeds gave a wrong row or a GVT that fell.
[The journal](bugs-found.md#after-the-last-excuses-were-taken-out) tells of those that were mended.

The checker has since gained [four demands](replaced-tests.md#changed-with-the-last-gaps-in-the-promises). Under them, 30,000 seeds from
51,000,001 gave one false refusal of a submission, and an earlier 5,000 gave one false stop. Both are mended and kept as cases. At `aff5a1f`, 30,000
fresh seeds from 52,000,001 passed.

At `bcf73ed`, under [the stricter checker](simulator.md#a-second-look-at-the-checker), fresh seeds 6,000,001 to
6,020,000 all passed: 366 million steps and 296 simulated hours. The three campaigns of 20,000 before it failed 2, 5 and 2 seeds,
of which five showed faults of the system and four of the checker. So a longer campaign may well find more.

The campaigns below that mention `HistoryLost` are from before [recovery was rewritten](lost-record.md). That was a
case which the checker then excused, and it no longer exists.

At `f93e06a` fresh seeds 3,000,001 to 3,100,000 all passed, with `HistoryLost` in 69.

At `746c8de`, fresh seeds 2,000,001 to 2,100,000 all passed: 1.40 billion steps and 898 simulated hours, with `HistoryLost` in 60.
The campaign before it, seeds 1,000,001 to 1,100,000 at `4a58760`, failed one seed, which `746c8de` fixed.

Earlier, at `172e79a`, seeds 700,001 to 800,000 all passed: 1.39 billion steps and 902 simulated hours, in 144 s on 12 threads.
They injected 438,973 faults, each kind in at least 7,943 seeds. 91,810 finished, 4,458 ended at the fault that their model
was drawn to have, and 3,732 had lost every copy of the last manifest or of the scenario.

| path | seeds | times |
|---|---:|---:|
| 600 workers | 20 | |
| A tree of agents with two levels | 1,003 | |
| Rollback | 88,670 | 87,342,373 |
| Work undone to stay within memory | 5,822 | 62,338 |
| A cut called for by unsaved rows | 369 | |
| A tile moved | 59,254 | 13,396,863 |
| A tile came before its poll | 33,642 | 235,859 |
| A tile moved again in transit | 16,086 | 339,378 |
| A frame from an old epoch reached a worker | 1,949 | 78,203 |
| A fault during saving | 65,686 | 126,562 |
| A fault during recovery | 22,758 | 51,808 |
| A fault with a tile in transit | 12,026 | 17,285 |
| An unsynced write lost | 1,957 | 2,221 |
| A write refused | 5,660 | 13,646 |
| Damage found by a reader | 4,671 | 19,947 |
| Copies made again | 29,729 | 44,629 |
| A swap landed after it had timed out | 14,632 | 28,496 |
| A coordinator was replaced while alive | 21,735 | 27,985 |
| A machine joined a running job | 2,630 | 2,840 |
| A worker timed out | 1,145 | 1,213 |
| A stall traced to a partition | 208 | 209 |
| An unpublished manifest taken up | 14,951 | 19,333 |
| A new etcd learnt of the run from the disks | 11,570 | 14,018 |
| It first waited for absent machines | 2,835 | |
| `HistoryLost` | 53 | 53 |
| Recomputing | 3,170 | |
| Stopped: pieces missing | 7,481 | 16,852 |
| Stopped: too few machines | 4,235 | 4,269 |
| Stopped: the same failure again and again | 648 | 651 |
| Stopped: no room | 93 | 107 |

Earlier campaigns found [the bugs in the journal](bugs-found.md), the last few at one or two in 100,000 seeds.
So more may be left at that rate.

`testing/planted-bugs/run.sh` shows that the checks can fail. All 58 planted bugs were run at `d7b6a85`, those
[above](#the-first-check) among them, in builds with less optimisation. Their checks caught 55. The kept cases of the other three had
[drifted](replaced-tests.md#after-the-first-long-campaign-with-allotments). At `540d101` new cases catch those three, and nine others near the changed code were
caught again. The table is from earlier runs, and seeds shift a little with each change. Seeds count from 1, and with several threads the seed that is named is not always the first that fails.

| planted bug | caught by | as |
|---|---|---|
| `publish-after-one-copy`, `skip-the-sync` | seed 1 | too few durable copies |
| `finish-on-one-manifest` | seed 33 | the same |
| `accept-an-old-frame` | seed 782 | a frame that came twice |
| `accept-an-old-message` | seed 111 | a run that stands still |
| `leave-a-tile-out-of-gvt`, `retreat-after-reporting` | seeds 1 and 431 | a GVT past reported work |
| `start-one-run-too-many`, `let-a-later-run-in` | seeds 15 and 19 | too many runs at once |
| `allot-busy-machines` | seed 13 | allotments that overlap for no reason |
| `forget-an-allotment` | seed 6 | an allotment that shrank |
| `stop-on-an-allotment` | the case `allotment-overfills-its-workers`, and no drawn seed in five minutes | a stop for lack of room that is not so |
| `move-in-a-cut` | seed 10 | a failed audit |
| `answer-from-a-stale-agent` | seed 14 | a client told an old GVT |
| `tidy-before-publishing`, `tidy-by-epoch` | seed 1 | a file deleted that nothing replaces |
| `trust-a-fresh-register`, `name-a-gvt-while-catching-up` | seed 10 | a GVT that fell |
| `start-from-the-latest-epoch` | seed 33 | a further checkpoint passed over |
| `confirm-a-cancel-early` | seed 2 | a confirmed command on no disk |
| `delete-before-recording` | seed 47 | a tombstone that no record has held |
| `deny-while-a-host-is-unheard` | seed 27 | a list that omits a run |
| `take-another-scenario` | seed 26 | a used id accepted |
| `repair-for-ever` | seed 8 | a cluster that never rests |
| `count-copies-but-not-zones` | seed 116 | a part left in too few zones |
| `never-read-in-a-scrub`, `take-a-missing-file-for-intact` | seeds 52 and 143 | a piece left with too few copies |
| `give-the-sick-no-copies`, `repair-only-the-newest-run` | their directed tests | too few zones, and too few copies |
| `never-make-way`, `pass-on-before-the-ports` | their directed tests | a run that stands still |
| `admit-a-restarting-agent` | its directed test | a stop for a false reason |
| `overwrite-an-unknown-record` | its directed test | a record of an unknown version overwritten |
| `hold-office-on-a-tie`, `stop-while-the-register-fails`, `confirm-from-the-record-alone` | their kept cases | a broken promise |
| `forget-a-cancel-at-the-finish`, `date-a-submission-afresh` | their kept cases, at `aff5a1f` like the next three rows | a cancelled run that goes again |
| `refuse-a-half-saved-run`, `leave-a-half-saved-run`, `overlook-a-guest-that-a-disk-names`, `hold-office-when-too-slow` | their kept cases | a broken promise |
| `count-an-unwritten-tombstone` | seed 84 | a confirmed deletion on no disk |
| `keep-tombstones-in-the-record` | the test of 100,000 deletions | a record that grows |
| `stop-on-an-unsaved-manifest` | a table of cases | a GVT named without its pieces |
| `keep-a-held-back-gvt` | a unit test | a GVT past undone work |
| `trust-a-peers-numbers` | the fuzzer | a failure of the agent |
