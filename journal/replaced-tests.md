# A second reading of replaced tests

A fault test may be replaced only by one as strict, and someone who did not make the change must check that. These are the verdicts on
every test that was changed or removed after `d2a2f1a`, up to `4064f5a`. [The black-box check's own changes](black-box-excuses.md) are apart.

## Made stricter again

| test | what had been lost | now |
|---|---|---|
| `replay_with`, which feeds the fuzzer's agent (`88d6fae`) | It dropped every recorded plan after the changed message, even one that had been asked for before. So a plan under way never met a changed message, and the balancer waited for ever | Such a plan is delivered |
| `workers_may_retreat_while_recomputing` (removed in `ba6c544`) | The case that replaced it is one plan where the sweep had 360 | Both are kept |
| `a_record_that_cannot_be_read_is_left_untouched_and_named` (`d755e6f`) | A record of version 0 had taken the place of plain garbage | Both are tried |
| The comparison's page in `test_study.py` (`70eac36`) | The figure is now "saves 12" or "costs 12", and the test read only the number, so it lost the sign | It reads the word too |

## As strict as before, or stricter

| test | why |
|---|---|
| `sweep` (`88d6fae`) | The same 120 plans must keep the promises, and five must still reach the case. It only draws more plans to find those five |
| `a_long_run_does_not_hold_up_the_repair_of_an_earlier_one` | The second run is shorter, which leaves the repair less time. It now also proves that the first run was over and that there was damage, and has a third case |
| The planted bug `accept-an-old-frame` | Workers no longer check a frame's epoch, since the relay's greeting does. The bug moved with the check, and the simulator still catches it |
| Seeds that were kept as regressions | Each of the 42 is now a case with its own seed, which runs at least eight times and must take its path. `5bb0e7f` changed the last step of a new case's path, after the step that it is about |
| The simulator's checks of stops | Memory must be three quarters full where half sufficed, and the allowances for a troubled register and a disk that had been full are gone. Every run's stops are judged |
| The simulator's checks of copies (`dcc47e6`) | A manifest must be on the scenario's holders, where any machines would do, and an agent counts as restarting only from its second death |
| `checks.rs` of the importer | The same facts under new wording. `--length-unit` no longer overrules a contradiction, and a new test demands that refusal |
| `has_note` | It reads the whole printed summary, since guesses have moved out of the notes. No other line could supply the phrases that the tests look for |
| `comparing.rs`, `reporting.rs` | Their networks now state the units that were guessed. The assertions are the same, and a new test covers the guess |

## Narrower, and rightly

| check | what it no longer demands | why that was wrong |
|---|---|---|
| `can_go_on` | That a run go on without a sick machine when the others would be over three quarters full | The run may stop at four fifths, and tiles take a little more than they claim. Only that margin is lenient |
| `owed_manifests` (`d7b802a`) | That a list or `--recompute` know of a submission which no record entered and nobody acknowledged | The promise begins with the acknowledgement |
| The simulated operator (`37ec9f7`) | That a refused submission or cancel count towards giving up | It now gives up only on refused resumptions, so it asks more of the cluster |
| The stop for repeated failures | That workers crashed, if instead their agent kept restarting | That fault is new, and guarantees.md names it |
| Tests of version 0 (`d755e6f`) | That its data folders are salvaged and its record is taken up | The feature was removed, and the refusal is tested. That is a loss to users, which formats.md states |

## A second reader's verdicts

These cover the simulator's checks again, and the changes to the tests of samples and of the balancer up to `eb7f023`.

| test | verdict | now |
|---|---|---|
| The check of memory (`701f709`) | The old one counted a sick machine's workers, and so demanded what the rest could not do. The new one accepts fewer stops, and excuses needless waiting only between 75% and 80% | Unchanged |
| `owed_manifests` (`d7b802a`) | The old one was wrong, but the new one could excuse any manifest written under the present record, even of a run submitted before it | It excuses only a submission made under that record |
| The operator's count of refusals (`37ec9f7`) | Stricter. It can no longer give up before it has tried to resume and to recompute | Unchanged |
| `workers_may_retreat_while_recomputing` | With `keep-a-held-back-gvt` planted, **only the unit test fails**. The sweep passes, and so do 60 attempts of `retreat-while-gvt-is-held`. This page used to say that the case caught it | All three are kept |
| Seeds that became cases | Every seed has its case | Unchanged |
| The paths of `cut-off-coordinator-has-a-newcomer` and `recomputation-after-many-faults` | Weaker alone, but their faults and checks are the same, and each has a companion that reaches its situation. The first companion fails with `hold-office-on-a-tie` planted | Unchanged |
| Rows for the unconfirmed finish (`cf0c1e1`) | They demanded a finish on too few disks, which was wrong. One was deleted where it should have been reversed | It demands that the run stay catching up |
| The repair of an earlier run | Stricter, as said above | Unchanged |
| `hold-office-when-outnumbered` | Its case fails at the first attempt with the bug planted. The fault that it needs is never drawn, so campaigns do not try it | Unchanged |
| `capacity_follows_its_period_and_the_sample` | The rule of the road changed, but the first four vehicles were no longer checked | The time from the first to the sixth is checked exactly |
| `a_sample_of_a_table_meets_the_delay_of_the_whole` | The 36 s follow from that rule, and the tolerance is the same. They are a bias of 2% against the whole | Unchanged |
| `a_sample_finds_the_benefit_of_ending_a_queue_that_blocks_others` | **The tolerance of 8% was not wrong.** It was raised to 20% over a real bias: a tenth finds 14% too little, with 3 seeds or 30 | 15% for a tenth and 8% for a half. The bias is not mended, and [the evidence](../docs/evidence/verdicts.md#samples) states it |
| Gridlock in a comparison | The mend had no test | A unit test, which fails under the old rule |
| Tests of bricks and walls | Those of the grid are as strict or stricter. The limit on how many tiles move at once went with the design: nearly all may now | Unchanged |
| The bounds after a loss and a join | **The old bounds were not wrong.** The grid does worse than bricks. When 100 machines lose one, the fullest worker has 1.256 of the mean where 1.2 was allowed, and in the cost model the balancer leaves it so, at 12% to 18% more time than a fresh start. A newcomer's worker gets 35 tiles where 36 were demanded | 1.26 for that case alone and 1.2 for the others, and 35 tiles. The loss is not mended |

One more finding has no test. When 12 machines of four workers become 13 on a map of 3,600 tiles, the cost model's balancer moves nearly every tile, and
leaves a worker with none. The planner explains that: no grid has 13 places, so it takes one of 4 by 3, and keeps a machine as a spare, as
[balancing.md](../docs/reference/balancing.md) allows. It can cost speed, and nothing else.

## A second reader's verdict on the check of lists

`ed972ad` changed `check_list`, which had held a list against the disks as they were when the agent answered. **It is as strict as before for real faults.**

- The old check was wrong. It failed a list that was true when its record was read, if the agent was then paused while the run was entered and copied.
  A client may be given what was true at any moment between its question and the answer.
- The new one always demands that the list name every holder as of the reading, which the old one did not.
- It waives the old demand only if the record that was read lacks the run and the latest has it. A list that drops a run which its own record has is
  judged as before. The waiver covers any machine that has become a witness since the reading, and not only one that was sent a copy. The list was true of those too.

We planted a bug by which a list names no unheard machine, and ran seeds 1 to 2,000 under each assertion. The same 52 seeds failed with the same messages, 49 of them
in this check. With `overlook-a-guest-on-another-build` planted, its case fails in this check too.

## A fault that could not be injected

The black-box story `vanished` once failed in its own rig: the living agent removed an old manifest while the rig was removing its folder, and Python raised an error. The rig now goes on until
the folder is gone. The story's demands, timing and seed are unchanged. A second reader found it as strict.

## The black-box check's last changes, read by someone else

Three were too lenient, and have been [narrowed](#the-narrowed-exemptions).

| change | verdict | what it needs |
|---|---|---|
| `a_stop_withholds_no_saved_row` after a recomputation | Weaker. Its floor counts only statuses | Count rows and parts that were delivered after the resumption too |
| Rows may fall after a new record's first offer | Too wide. It applies whether or not a piece was harmed | Tie it to damage that the rig recorded |
| A listed part may then give 404 | Too wide likewise, and `guarantees.md` does not allow it, though [we said so](black-box-excuses.md) | Limit it to parts with no copy in reach and document that, or answer 503 |
| A hidden run has no order against a new one | Sound, but the promise was narrowed after the failure | |
| `earlier`; rows falling after `--recompute`; either of two stops; the lone submission's patience; the simulator's four in `dcc47e6` | As strict, or stricter, or allowed by an earlier promise | |

## The narrowed exemptions

Someone who had written neither the check nor the system narrowed those three, and then read every other exemption against the documents.
Each row has made-up histories in [`test_exemptions.py`](../testing/blackbox/tests/test_exemptions.py). The judge of `8edb96d` passed all 18 that lie
outside a limit, and the present one fails them. No story's faults, timing, workload or seed changed. They have had [a second reading](#the-second-reading-of-those-three-sets).

| the judge allowed | it now demands |
|---|---|
| After `--recompute`, a stop that gave only as many rows as some status had named since | Also the rows and parts that were listed or delivered since. The lower floor applies only if the run was catching up when it was resumed |
| Any fall from a new record's first offer, and from its second | That the rig has noted harm to a checkpoint at least as far on, and that the first change is the fall. The answers of that time must themselves keep the order |
| 404 for a listed part during the first offer | 503. Agents did answer 404 for any part beyond the checkpoint of a run that was catching up, and no longer do |
| Any claim that a manifest was lost, once the run was catching up: `salvage` then names no GVT, which was read as finding no manifest | That the furthest manifest in reach has fewer rows than were offered under the present record |
| Parts on one machine from the loss of a piece until its repair, even in a later checkpoint | That the list goes no further than the harmed checkpoint |
| A null GVT for any run, for ever after one lost record or one incomplete list | For a run that was submitted after a complete list, a record lost since that list. Lookups of other runs now count in the order of GVTs too |
| Every deleted run to return while one deletion was hidden | That it is the hidden one |
| A running run to vanish after a deletion that got 503 | That the run was over |
| A small run to stop, if it was cancelled at any time | That the cancel came first |
| A cancelled run to be queued | That it is stopped or finished |
| Any count of rows at the cancel in `long-dead`, where the rig said that pieces were away | Every saved row, since the living machines hold them all. This is a change to the rig, and has no made-up history |

The rig notes harm in two places: where it wipes every holder of a part, and where it brings back two disks that are behind while the third is late. It takes
the extent from a `salvage` that it was already running. It cannot tell whether a piece of state was really lost in the second case, so that is still an upper bound.

Four exemptions were read and left.

- Rows may fall across any loss of the record, since guarantees.md says so.
- The first complete list of runs is taken on trust, since a real cluster may have had runs before the history began.
- `memory` accepts a stop from the first lost machine on. The simulator judges whether memory was truly short.
- In `relays` any machine may be left out as slow, since 25 machines on a few cores are.

## Members of etcd that are now kept

These came with [keeping members](keeping-members.md), and have had [a second reading](#the-second-reading-of-those-three-sets).

| test | change |
|---|---|
| `a_member_that_the_others_have_left_behind_is_soon_given_up` | Removed. It demanded that a member which is only cut off from its peers be killed, which was the bug. Two tests take the cases that the rule was for. A member of an older etcd must be replaced within the same 6 s, and must then serve. A hung member must be replaced within 66 s, which is slower than before |
| The simulation's stranded member | It now reaches itself. That matters only where there is one voter, and no earlier test stranded that one |

`a_member_that_is_killed_or_frozen_under_a_living_host_is_replaced` is unchanged, but now uses about 60 of the 90 s that it allows.

## Changed with the last gaps in the promises

These have had [a second reading](#the-second-reading-of-those-three-sets).

| test | what changed |
|---|---|
| The simulator's checker | It has four new demands. No epoch has work while a member shows a cancel. No submission that may be on a disk is refused outright. Every run with a whole checkpoint is listed in the end. A guest that a heard host's latest manifest names is owed a hearing |
| Its checks of deletion | They read the file of tombstones, where they looked for an empty file by name. A tombstone that a disk has lost counts for as long as before. No task may drop one. `awaits_destroyed_host` also asks the disks, since the record may no longer list a deletion |
| `a_new_record_takes_the_furthest_checkpoint_and_the_latest_decision` | One row demanded the bug: that a finish on one disk overrule a later cancel. It now demands the cancel, and there are two more rows |
| `a_guest_on_another_build_is_unheard_for_as_long_as_it_greets` | Its successor demands that the guest stay unheard after it has stopped greeting |
| `lost-run-is-submitted-again-in-vain` | Its path ends in a finished run, where it ended with nothing left, since a half-saved submission is now completed |
| The planted bug `hide-an-unwritten-tombstone` | The list that it emptied is gone. Its case is still kept, and `count-an-unwritten-tombstone` plants the opposite mistake |

## The second reading of those three sets

Someone who had written none of it read every change to a fault test, a checker or a planted bug from `8edb96d` to `aff5a1f`. The verdicts come from
reading, except where a row says that something was run.

| change | verdict |
|---|---|
| The judge's narrowed exemptions | Stricter. Each excuses a part of what it excused before, and no story's faults or timing changed |
| The stranded member that had to be given up in 6 s | Rightly removed, since it demanded the bug. A member of an older etcd has the same 6 s, and must now serve as well. **For a hung member the limit is looser,** 66 s for 6 s. That is a slower system and no oversight of the test: no promise gives a time, and guarantees.md states the minute |
| The stranded member reaches itself; `cut_off` in the storm | As strict. The storm makes the same draws and the same cuts |
| The simulator's four new demands | Stricter. A refusal as `Unconfirmed` must justify its reason, as one as `Stopped` must |
| Its checks of deletion | As strict. A lost tombstone counts for no longer than before, and `awaits_destroyed_host` excuses less. The check for a tombstone that no record has held now sees only synced files, which is all of them once a task has ended |
| The finish that overruled a later cancel | Rightly replaced, and a new row keeps the other order |
| The guest on another build | Stricter on safety. The demand that it be forgotten once it falls silent is gone on purpose, and guarantees.md says so |
| `lost-run-is-submitted-again-in-vain` | The same faults, and a better end is demanded. `submission-is-refused-half-saved` has the refusal |
| `files_of` in the queue's tests; the shared helpers in `disks.rs` | Stricter, since no file of a deleted run is passed over; the same |
| The planted bug `hide-an-unwritten-tombstone` | **Coverage was lost.** `count-an-unwritten-tombstone` is another mistake, caught by another check, so nothing showed that the kept case could still fail. It is planted again in the new code, and the case caught it on three of its eight attempts |
| The other planted bugs that were rewritten | Each plants the same mistake as before, and every patch applies. They were not run again |

The four bugs that were [planted in the supervisor](keeping-members.md#the-choice) were not kept as patches.

## Salvage and the published GVT

The black-box seeds 401 and 416 failed. A fault had stopped the run after a manifest reached a disk and before the record named it. `salvage` gave that
checkpoint's rows, agents went on naming the GVT before it, and the judge saw the GVT fall. Both the system and the test were wrong. The change has had
[a second reading](#the-second-reading-of-the-change-to-salvage).

**The system.** `salvage` wrote that GVT as `published_gvt`, and said "saved up to" and "Nothing that the run had saved is missing". So a user was told a
published GVT, and later an earlier one, which breaks promise 3. It now writes `salvaged_gvt`, leaves `published_gvt` null, and speaks only of the furthest
checkpoint on the disks. Leaving `salvage` out of the judge, as was first proposed, would have hidden this.

**The test.** It took any row for proof that a GVT past it had been published. The promise was about a published GVT and "a row from before it", and these
rows lay before none. command-line.md already said that `salvage` takes the highest manifest on the disks. Still, "anyone" could be read to
include its user, so guarantees.md now states the limit. No system could keep the wider reading.

| option | verdict |
|---|---|
| `salvage` gives only what a disk can prove was published | A disk learns of the swap after clients may have. With one disk left, saved rows would be withheld, which breaks promise 2 |
| Agents name no GVT below any manifest on any disk | The disk may be out of reach for good, and then nobody could ever answer |
| `salvage` gives the rows and claims nothing | Chosen |

| the judge | before | now |
|---|---|---|
| Agents' GVTs, and the rows given at a stop | No lower than any row, salvaged ones included | No lower than any row from an agent or a results folder |
| The rows of a salvage without one disk | All that were published, and all that were salvaged before | All that were published. Also all that were salvaged before, as far as the manifest that it finds goes |
| Salvaged rows are exact and in order | Demanded | Demanded |
| A `published_gvt` from `salvage` | Not judged | A breach |
| A manifest that is called lost | Compared by the GVT that `salvage` named, or else by its rows | Compared by `salvaged_gvt` |

[`test_salvage.py`](../testing/blackbox/tests/test_salvage.py) has made-up histories on both sides of each of the first four lines, and `test_exemptions.py` of the
last. No story changed. The two failed histories were judged again, after the GVT of each salvage had been copied to the new key.

| judge | histories | breaches in 401 | in 416 |
|---|---|---:|---:|
| Old | As recorded | 1,232 | 295 |
| New | With the claims that `salvage` then made | 2 | 19 |
| New | With `published_gvt` null, as it now writes | 0 | 0 |

The breaches in the second row are all claims of `salvage`, whether or not they happened to be true.

### The second reading of the change to salvage

Someone who had written neither the system nor the check read `bdc7b24`. **The change is right, and the judge was as strict as before for every fault that a client
can see. It had one loose end, which is mended.**

| change | verdict |
|---|---|
| The new limit of promise 3 | A true limit. A manifest must be on the disks before the record names it, and a disk may die between the two. The README's promise is unchanged |
| A salvaged row is no proof of publication | Right. Every GVT and row that an agent, `follow` or a results folder gave still counts. The judge no longer sees the fall of a GVT that was published and that no client heard of, but from outside that is the same as one never published |
| What a second salvage must give | As strict for published rows. For the rest it asks less if `salvaged_gvt` is low, and **nothing checked that number.** A false claim that a manifest is lost was excused by it too, as it had been by the old key |
| No `published_gvt` from `salvage` | Stricter |
| The search for a lost manifest | Stricter for a run that is catching up, since a manifest's GVT is never below the least that its rows imply |

The mend is *salvage names the gvt of its rows*. The rows in the summary must be exactly the oracle's before `salvaged_gvt`, no later row may be given, and the
exit code is 0 only if all were. It only adds demands, and `test_salvage.py` has histories on both sides of it. Seeds 401 and 416 were
[played again](fault-campaigns.md#with-reused-worker-processes) and passed. A seed does not fix the timing, so that alone shows little.

The same reader added the story `idle-workers`, and split `stops.cancel` in two for it, with the same steps and draws. Nobody else has read either addition.

## The queue's new default

These came with [allotments](queue.md#the-queue-shares-out-the-machines), and have had a second reading, whose findings follow the table.

| test | change |
|---|---|
| The kept cases that named no `runs_at_once`, the simulator's plain plans, `harm_an_earlier_run` in the black-box check, and `a_deletion_reaches_a_machine_that_was_away_until_after_etcd_was_lost` | They relied on the old default of two runs at once, and now ask for it. Their workloads are the same |
| The simulator's drawn plans | A third of the seeds now set no limit, and about half of those have more machines and more runs. The rest draw what they drew |
| The simulator's count of started runs | It is as before where there is a limit. Where there is none, it allows a run for every two machines, or two runs |
| The simulator's excuse for a queued run that saves nothing | It is as before where there is a limit. Where there is none, it holds while too few sound machines are free, or another run is in its last quarter or has had no epoch under a living coordinator |
| The simulator's judgement of "no room" | Stricter for a run with an allotment, whose idle members now count with all their cores |

The tests that now ask for two runs at once are as they were. Two of the simulator's checks had become weaker, and were mended by the second reader. The kept
cases and the thousand seeds pass with both mends, which nobody else has read.

- The excuse for a queued run took each limit from the record, where it used to take it from the plan. A wrong limit in the record would have excused itself.
- The count of started runs overlooked the limit of two that holds for a run which names its workers or machines.

The new check that allotments lie apart is lenient: after nearly any fault it objects only if a sound machine was left unused.

A third reader has since read both mends (`7caf567`), and found each at least as strict as what it replaced. Both take the limit from the plan, whereas
the simulated operator may resume the watched run with workers of its own choice, which gives it a limit of two. The count of started runs does not hold it to that limit.

## Packed frames and the new rule for batches

These came with `e48fdeb` and `23c17bc`, and were read by someone who did not write them.

| test | change | verdict |
|---|---|---|
| `wire.rs` and `audit.rs` | They unpack a frame's events, and pack them again after tampering | As strict. A frame that cannot be unpacked fails the test, and each of the 40 seeds must still find its prey and fail exactly one audit |
| `world/relays.rs` and `world/workers.rs` | A batch no longer goes because the workers that have not posted are asleep | It calls the relay's own rule, with the same facts as the real relay. No check or limit changed |
| `no_fault_costs_more_than_it_should` | None. It failed once when the rounds of small clusters were made longer | The system was put back (`dc1b00e`), and the test is as it was |

The simulator starts a fresh worker for every epoch, so it does not test that worker processes serve again. Only the tests with real processes do.

## After the first long campaign with allotments

The first two changes were made by the person who ran the campaign, and **have not had their second reading yet**.

| test | change |
|---|---|
| The simulator's knowledge of who is sick | It was meant to go by what machines say of their own health, but read only the heartbeats on the network, and a coordinator's own are not there. In seven seeds it wanted a lone run to be given a coordinator that said it was sick. It now asks each sender what its last heartbeat said |
| The simulator's check that an allotment keeps its size | It took the machines of a run that was resumed with its own `--workers` for an allotment, though such a run has none. In five seeds it objected to the allotment that came after. It now remembers only allotments that the queue gave, and forgets one when the run gives it up |
| `believe-a-late-heartbeat` and `hide-an-unwritten-tombstone` | Their kept cases still took their paths, but no longer caught them. Those cases stay, and each has a second beside it, found by varying its faults |
| `confirm-from-the-record-alone` | A cancel of a finished run is now confirmed by a repair, and its two cases no longer catch this bug. An unrelated case did, by chance. The bug now expects the new case `submission-is-repeated-on-too-few-disks` |

## Changes that came with allotments and reused workers, read by someone else

The reader ran nothing.

| change | verdict |
|---|---|
| `a_new_machine_joins_and_gets_work` thaws the old workers after the join | The test was wrong. It left their processes frozen, supposing that they end with their epoch, and a worker that is frozen while loading gets three times its timeout of 60 s. Its demands and limits are unchanged |
| `world/sharing.rs` no longer lets a run wait for one in its last quarter | Stricter |
| The queue's test of waves | Exact for the new rule, which does not promise that the last wave uses every machine |
| The two changes to `world/sharing.rs` in `540d101` | They mend errors of the checker. **Not yet mended:** `is_given` trusts the coordinator's settings, and should come from the operator's request |
| The black-box check of `salvaged_gvt` | It only adds demands. **Not yet mended:** it takes any exit code but 0 for a gap, and should demand 3 |

The story `idle-workers` has had no second reader.

## A power cut that missed an agent

The black-box story `study` once hung in its own rig. It cuts the power just after starting an agent, which had not yet entered its machine's network, so the rig did not
kill it and then waited for it to end. Starting an agent now waits until it is there. No demand has changed, but this has had no second reader.

## Changed with the fixes of listed bugs

Someone who had written none of them read these changes to tests and checkers since `bd93a2d`. The verdicts come from reading. The kept cases and the thousand seeds pass
with the mends, and so did 7,000 fresh seeds, but for one that failed an unchanged demand.

| change | was the old test wrong? | verdict |
|---|---|---|
| `must_wait` in the simulator | Yes. It demanded that a stopped run gain rows | **Too loose, and mended.** It excused every further checkpoint of the same record, even the published one of a run that was being recomputed, or one that restates an earlier record's. It now excuses neither |
| `check_stop_is_final` and `check_overtaken` | They are new | **Too loose, and mended.** Once any command had been given up for the next, they made allowance for it to the end of the seed. That now ends with the next acknowledgement |
| `check_finish_on_too_few`, and the clients' demand that a finished run name a GVT | Yes. A lone survivor must give its rows, and cannot name a GVT | **Too loose, and mended.** After one such finish the clients excused any, and a finished run that lost its GVT was not looked at. Every such change of the record is now judged. While faults last, it still does not count the disks |
| The operator brings a host back | It follows from the new refusal | **Too eager, and mended.** It did so once any deletion had been asked for, which took away endings on guests alone. Now only while one is unanswered. Nothing demanded that a host have the tombstone. That is now checked, and [found a bug](bugs/deletion-that-only-guests-kept.md) |
| A scenario that no manifest has listed may be removed | Yes. It forbade the cure | As strict. Should a manifest list it later, its copies are counted. Protecting what every run has published is stricter |
| A cancel of a submission with no manifest is owed no disks | Yes. There is no run to put it beside | As strict |
| `RepeatedFailures` after read errors, doomed workers or a filtered relay | The faults are new | As strict. The stop is still false if the sound machines could go on |
| A failed relay keeps its channels; a write to a listed file is seen | They follow the real relay and disk | As strict. No demand changed |
| The case `only-guests-have-the-run` | Its path can no longer be taken | **Coverage was lost.** No guest held a run in it, and its planted bug was let off with a missed path. `only-guests-have-room-for-the-run` has the old story with full hosts, and the planted bug must break a promise there |
| The planted bug `hide-an-unwritten-tombstone` | | **Mended.** It still applied, but named a field that is gone |
| `every_machine_is_killed_at_once`; the relay's unit tests | | Stricter, since it demands the recovery; the same, with a typed failure |
| The tests that [blamed a starved machine](bugs/tests-blame-a-starved-machine.md) | Yes | As strict unless a log shows starvation, and any other sickness now fails. An attack that itself starved a machine would be excused |
| [The old disk](bugs/old-disk-was-not-old.md) | Yes, in its setting up | As strict. Every demand stands |
| [The judge's slow answer](bugs/judge-blames-a-slow-answer.md) | Yes | As strict as a client can be. Its test has both sides |
| [The four checks that could not fail](bugs/checks-that-could-not-fail.md) | They were too weak | Stricter |
| `pacing.rs` starts its workers for debugging | It must be able to stop them | The same demands and limits |
| `must_wait`, `check_finish_on_too_few` and `has_rival_command` as mended above, read by a third person | They were too loose | Stricter. Each only takes cases out of an allowance, or adds a demand |
| The operator brings a host back only while a deletion is unanswered; a host must have the tombstone | | Stricter. A host's lost tombstone counts for no longer than any other disk's |
| The simulated disk counts `.deleted` files as tombstones | Yes. It overlooked what the store reads | As strict. Only durable files count, and the demands that no tombstone is dropped or unrecorded now cover them too |
| The planted bugs `hide-an-unwritten-tombstone`, `shun-no-machine` and `overlook-a-guest-that-a-disk-names` | | The first two plant the same bugs, but **no longer applied** after later changes, and are mended. The third must now break a promise |
| The black-box recorder takes a `status` with no `rows` | Yes. It crashed on the right answer for a lost manifest, which the command did not use to give | Stricter. Such an answer was a failed query, and is now judged as one over HTTP is: `a_manifest_is_called_lost_only_if_it_is` demands a search of the disks for any status without tables, so the command cannot drop its rows unseen |
| `plant` and `assert_kept` in `users_files.rs` are public | No | The same. The fix with [checksums](bugs/marks-do-not-prove-a-file.md) changed no other test, and only added some |
| The cluster tests' rig sets `TIDEWARP_DEBUG_WORKERS` | It holds runs by stopping workers, which its timeout of a minute used to allow | **Coverage was lost, and is mended.** `a_silent_worker_is_replaced` had a short timeout, and so the vigil. It now tests the timeout alone, and no test of the suite had the vigil find a real process. `a_stopped_worker_is_replaced_however_long_the_timeout` does |
| `workers_may_retreat_while_recomputing` | Its drawn plans had all but ceased to retreat | As strict. The first 120 plans, the faults, the checks and the five that must reach both marks are the same. Only the further plans have another model, and each must keep every promise too |
| The kernel's `interleaving.rs` | No. It follows the new interface | Stricter. The models, seeds and assertions are the same. Five sweeps and retreats in eight are whole, as all were, the rest break off, and memory is collected at random |
| The two tests of memory in `pacing.rs` start their workers for debugging too | Yes. They [lost what kept a starved worker](bugs/long-timeout-hides-stopped-workers.md) from being replaced | As strict. No demand or limit has changed. The variable only keeps the vigil from replacing a worker, and a replaced worker would have made their readings of memory void |
| `lacks_a_piece` in the simulator counts no checkpoint that only another build can load | Yes. It called a stop false although the run could not have gone on | As strict. It bears only on runs that another build has saved, which were not drawn before. A kept case that had failed for it was read through |
| Two tests of intruders run on two hosts of three | Yes. [A starved coordinator closed the port](bugs/handover-closes-the-port-under-test.md) | Stricter, since they allow no new epoch. All five listeners are still attacked, and etcd now needs the attacked member. The GVT is read from that machine's published manifest, and must still rise |
| The rig's `starved_coordinators` | Yes. It missed a resignation unless that was the next line of the log | It excuses more, but rightly: one resignation for each starvation, on that machine, and only until it is well or the coordinator has changed. Any other sickness still fails |
| The simulator's checker, as it learnt [the faults that were never drawn](bugs/faults-that-were-never-drawn.md) | The plans are new | Stricter. Demands that held for one run now hold for all, a stop must wait out the patience, and simple repairs have 20 s. The allowances for a long patience, other copies and state that another build saved need plans that were not drawn before. One bears on earlier plans too: a host that is restarting on another build counts for it a little longer, which matters only if a second host has that build |
| `check_rows_stay` | It is new | Stricter, and its second form only adds a demand. It watches the main run alone, and only while that is not stopped |
| The black-box judge's `rows_made_again` | Yes. It demanded rows of which the rig had destroyed every copy | It asks less only of a salvage whose furthest manifest is the harmed one, after a fresh start, and its test has both sides of each condition. In that span it asks only for the parts made again, even if the harm spared others |
| The storm records `stopped` only if the stream said so; the clients are given the URL of a machine that joined | Yes. A heartbeat was taken for a stop, and the clients could not reach the last machine | As strict. No demand changed |
| `a_run_whose_input_is_gone_stops_at_once` takes the reason from a refusal too | Yes. [The stop can come before the run is listed](bugs/lost-input-is-tried-again-and-again.md) | As strict. The same reason is demanded on both paths, and any other answer still has to lead to a stop. Only a 410 spares the look at the run's state |
| `test_figures_and_bottlenecks_are_those_of_the_tables` adds the waits at origins to what it expects | Yes. It demanded the list that [leaves them out](bugs/worst-bottleneck-missed.md) | As strict. The same twelve links, order and margin, and the waits are worked out from the tables, apart from the report's code |
| `test_a_run_gives_its_tables_in_order` names two more tables, and `recorded_waits_at_an_origin_are_charged_to_their_link` turns them off for its study | No. An import now asks for them | As strict, and stricter. The first still demands the exact list. The second's study has the setting that used to be its default, and a plain run and a comparison must now pass too |
| `losing_every_holder_of_a_piece_stops_the_run_until_it_is_recomputed` kills its victims together | Yes. [A repair between the two deaths](bugs/tests-blame-a-starved-machine.md) rightly saved the piece | As strict. The victims and the demands are the same |
| `a_new_machine_joins_and_gets_work` allows one machine fewer for each that logged starvation | Yes. Such a machine is rightly left out | Otherwise as strict, once it had been given back its upper bound. The new machine must still get a worker |
| `every_agent_answers_every_question_and_only_with_the_token` allows one more URL for each such machine | Yes. [Its parts are rightly copied again](bugs/tests-that-failed-under-load.md) | As strict unless a log shows starvation, and never fewer than two |
| `a_stopped_folder_holds_every_saved_row_and_its_tail_gives_way_to_a_part` lets `salvage` be ahead | Yes. `salvage` [promises at least the saved rows](bugs/tests-that-failed-under-load.md) | As strict at the same or an earlier GVT. At a later one no row may be missing, and `verify` checks every row, but no files are compared |
| Three cluster tests that count machines or workers ask for a copy on every machine | Yes. A starved machine was rightly left out | As strict. The counts are the same, and `--copies` decides neither an allotment nor the workers, so a run that was given too few machines still fails them. They no longer see a healthy machine being left out of a run with two copies |
| `must_wait` excuses a restated checkpoint that the present record made | Yes. It [demanded the bug](bugs/cancel-overtakes-a-restated-checkpoint.md) | It asks less, but rightly: only of a stopped run, and only of an opening manifest at a GVT that this record reached and left unpublished. An earlier record's manifest at that GVT must still be taken up, and `check_stop_is_final` is unchanged |
| `a_named_gvt_never_falls_and_rises_only_with_all_its_copies`, and the test after it | Yes. It expected a run that catches up to take back rows that the present record had saved | Stricter. That row now expects 50 and not 30. The fall to 30 is still demanded where it is right: at a stop, and when an earlier record's manifest is out of reach |
| The path of the kept case `cancel-overtakes-a-restated-checkpoint` | It was changed just after the case was added | As strict. With the fix undone, two of the eight attempts that are always made still fail |

## The tests of the budgets

Someone who had changed none of them compared each test of memory at `bd93a2d` with its form at `79c8876`, by reading.

| test | verdict |
|---|---|
| `requests_wait_for_room_and_oversized_ones_are_refused` | The sizes and demands are the same, but for one. The old test saw a request *wait* for room, and the new one only that it gets 503, which one that never waited would get too. **Slightly looser, and mended:** it must have waited ten seconds |
| `a_stalled_reader_is_cut_only_while_its_room_is_needed` | As strict. The same five demands on the same sizes, and it now looks at the cut itself |
| The three tests of memory in `end_to_end/pacing.rs`, and that of 600 workers | As strict. Models, budgets, times and limits are the same. They only keep the vigil from replacing a worker that the test has stopped |
| `crowds_and_floods_are_dropped_with_bounded_memory` | As strict. The crowd, the floods and the 96 MiB are the same, on two machines of three. It [could hardly fail](bugs/crowd-was-too-small-to-fail.md) before or after |
| `large_states_with_little_history_do_not_make_a_worker_retreat`, `a_footprint_does_not_depend_on_addresses`, `sim/pacing.rs` | The same, but for arguments that the interfaces now ask for |
| `workers_may_retreat_while_recomputing` | As strict. Its first 120 plans are unchanged |
| The planted bug `retreat-after-reporting` | It moves the same call past the same line, and expects the same failure |

## The simulator's workers and the fuzzer's tiles

Someone who had changed neither compared them at `bd93a2d` and at `79c8876`, by reading.

| test | verdict |
|---|---|
| `testing/fuzz/src/targets/tiles.rs` | As strict. The same tiles, horizon and cut make the samples, and the same calls take the input. `Allowance::UNLIMITED` is the old endless deadline with no other limit, and the new clocks stand still |
| `testing/simulator/src/world/workers.rs` | As strict. The clock is only made earlier, with the same values and the same order of draws, and neither creating a tile nor a glance spends time. Doomed workers and scarce memory only add faults. Its workers never name an LP, so it does not test the wait for one that goes on from LP to LP, which is new |

These two changes came with the [last stuck seeds](bugs/seeds-that-still-fail.md), and are [judged below](#new-records-other-builds-and-moved-disks).

| test | change |
|---|---|
| The simulator's operator | It [brings a host back](bugs/half-saved-run-waits-for-a-host.md) for a half-saved run too, once all are destroyed and the coordinator has said so. The run must still be listed |
| The judge's `saved_rows_outlive_any_one_disk` | It only adds a demand, for the [rows that a harm spared](bugs/judge-demands-destroyed-rows.md), of which `rows_made_again` asks nothing |

## The tests of imports and studies

| test | was it wrong? | verdict |
|---|---|---|
| `loadings.rs` of the studies, and `scenarios.rs` of the importer and of the cluster, from `bd93a2d` to `79c8876` | No | As strict. Tests and imports were added, a helper became public and another was split in two. No demand changed |
| `signals_are_kept_at_slanted_crossings_and_on_split_ways`, in the importer's `osm.rs` | No. Its map must allow a split before the signal | Stricter. The first three layouts have the same nodes and ways, and two more are held to the same counts |
| The fuzzer's `scenarios.rs` | No. It follows the kernel's interface | As strict. The sweep is still unlimited, with the same horizon and assertion |
| `a_sample_finds_the_benefit_of_ending_a_queue_that_blocks_others` | Its 15% allowed [a bug](bugs/sample-understates-a-benefit.md) | Stricter, by a second reading: only the bound and a comment changed, and it is the only existing test that `3358f99` touched. But it passes narrowly, at 6.9%, and on this junction alone: a shorter bottleneck is out by 21% |

Someone who wrote none of them read the three reproducers that took the place of four in `testing/known-bugs/traffic`.

| reproducer | verdict |
|---|---|
| `small-sample-understates-a-benefit` | As strict. The same roads, seeds and 8%, on a twentieth. The old case of a tenth is the test above |
| `study-converges-beside-a-congested-detour` | Sound, with the same 25% as the two that went. Their cases are ordinary tests in `closures.rs` now, held to the hours of going round, which is stricter. The short bottleneck's test does not demand that the study converge, and it does not |
| `large-city-report-leaves-out-origin-waits` | **Weaker than the old one.** It reads the page's flag and compares no bottlenecks, so a report that only claimed to have the waits would pass. The old comparison is kept for small runs, as `so_are_those_that_were_not_recorded`. It cannot fail the tests: without `steady` no outcome does, and it is ended at the stage's deadline |

## New records, other builds and moved disks

Someone who had changed none of them compared these at `79c8876` and at `b07782b`.

| test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| `lacks_a_piece` | Yes. It [called a true stop false](bugs/checker-misjudges-other-builds.md) | As strict. One whole checkpoint of the usual build in reach now always counts against a stop, which is stricter. It allows more only where every whole one is another build's |
| `needs_other_build`, in the judging of a stop and in `can_go_on` | Yes. Saved state is promised only to the build that saved it | As strict. In `can_go_on` it adds only the case that every whole checkpoint in reach is another build's. Neither form demands that a run go on *under* another build |
| `is_ruling_build_short` | Yes. To each build the other's machines are down | As strict. It needs most hosts on the coordinator's build, counts even that build's unsound machines against the stop, and the patience must still be waited out |
| `is_only_submitted` | Yes, where another build has hidden the manifests with a command | **Looser than it need be, and tightened.** After any command it asked nothing more, even of a manifest that had dropped its cancels with one build only. That allowance now needs a second build |
| `check_rows_stay` | It was too weak | Stricter. It watches stopped runs, and all that the present record saved, complete or not |
| `check_removals` | Yes. It [blamed an agent](bugs/checker-blames-a-late-tidying.md) for what it could not know | It asks less only between a new record's finding a manifest and its first save, when any order to tidy is an earlier record's. The replacement must still be on that machine, and pieces are guarded as before |
| The backlog in `copies.rs` | Yes. At most one repair a second [is promised](bugs/checker-misjudges-two-repairs.md) beside a run | As strict as that promise. One run still has 20 s, nothing is added on an idle cluster, and the 180 s stand. The seconds are kept if the run at work ends meanwhile |
| `is_waiting` in `copies.rs` | Yes. Such a run writes no manifest that could name new holders | The count of copies and zones is the same. **It was looser than it need be, and is tightened:** it also excused a run that another build was running. It no longer does while the coordinator has the manifest's build |
| The operator's `replace_machines` | Yes. No run is taken while every listed host is down | As strict. It needs every host destroyed, the message logged and the run unacknowledged, and the run must then be listed |
| Three rows of `a_named_gvt_never_falls_and_rises_only_with_all_its_copies` | Yes. Each took back rows that the present record had saved (G23) | Stricter. `a_stop_takes_back_only_rows_that_the_record_had_merely_found` demands the old results of an earlier record's manifest, but had **lost the row** of an incomplete finish, which is put back |
| `under_other_hosts_a_deletion_holds_however_late_the_disk_comes_that_knows_of_it` | Yes. It waited for a deleted run to be listed | Stricter. The run may not be listed meanwhile, and the files must still go. That a deletion also holds *after* the run was listed is no longer tested, [nor so](bugs/deleted-run-returns-if-no-host-knows.md) |
| The reproducer `stray-run-shadows-a-home-run`, deleted | It had to get the stray run listed, which is the bug | As strict. `another_clusters_run_never_answers_for_one_whose_disk_comes_later` has two strays for its one, at the same addresses, and demands the home digest twice. The reproducer of `deleted-run-returns-among-mostly-new-hosts` became a test with the same steps |
| The judge's `saved_rows_outlive_any_one_disk` | It was too weak | Stricter, since it only adds a demand, and its test has both sides. Damage to any disk ends the demand, even to the one that a salvage leaves out |
| The planted bugs `deny-while-a-host-is-unheard`, `skip-the-sync` and `stop-on-an-unsaved-manifest` | | The same faults and expected failures. Only context changed, and the name of the call before the sync. All the patches apply |

## The spool, large calls and late options

Someone who had changed none of them read what `7d0a6bf`, `aea6854`, `b7a52b3`, `0ecf718`, `e21a5fb`, `e00794c` and `df709c9` did to existing tests.

| test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| The limits in `cluster/passage.rs`, raised from 64 and 32 MiB to 80 and 40 | Not shown. No failure or figure was recorded with the change | **Looser.** They are the limits of the reproducer that the tests replaced, and the old code's 259 and 272 still fail them. But they no longer show that an agent keeps *within* its budget, as their names say. The reason given, the size of a part, does not apply to the two tests of state, which make none. One run on four cores grew by 53, 13 and 20 MiB, which the old limits allow. All three have since got their limits back. On 32 cores the rows then took 50 to 54 MiB |
| `a_folder_leads_to_its_cluster_without_the_machine_that_was_named` | Perhaps, on a busy machine. Its subject is only that the cluster is reached | **Looser.** It demanded exit code 0 and `finished`, and now only the run's id in the output, with any code and state. It still fails if no other machine is asked. It has since been made to wait for `finished` again, with any code, since a new record may name the lost host |
| `a_finished_run_on_a_cluster_is_given_more_copies` | Yes. Its first run had 5 s of patience, though that is not its subject | As strict. The refusals, the code and the count of holders are the same. The last resumption no longer names a patience |
| `no_process_outlives_a_signal_not_even_a_paused_one` | Yes. It could inherit a deafness to hangups, and take a reused id for a survivor | As strict. The signals, codes and waits are the same, and a true survivor keeps its time of birth |
| `what_one_event_makes_is_kept_to_the_budget` and `keeps_to_its_budget` | No | Stricter. It is no longer expected to fail, and no run may stop |
| The rig and model in `tests/limits` | No | As strict. A stop skips the comparison with the sequential run, but every older test forbids one. The only memory that is newly left uncharged is the rig's own copy of the rows. The new tests of calls that are broken off leave out the program's 8 MiB, and so allow 1.5 budgets where the rest allow 1.25 |
| `copies_confirmed` in the simulator's operator | Yes. It excused a finished run from the copies that it was resumed with | As strict or stricter: the exact number is now demanded there too. Seed 86003828 has the same faults, and must now pass |
| `requests_wait_for_room_and_oversized_ones_are_refused` | It was too weak | Stricter, by the ten seconds |
| The simulator's agents, workers and `Stress`, `sim/pacing.rs`, and `skip-the-sync` | No. They follow interfaces | As strict. No draw is added, and `closing_rows` is 0 unless it is set. The simulator has no spool, so it tests none |
| The stage `s3` | No | Stricter. Its filter now takes in the test of large state too |

## A silent machine, stray disks and the spool again

Someone who had changed none of them read these at `b4ec8a7`, and the agents' logs of the first one's failure.

| test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| `machines_left_out`, in `every_agent_answers_every_question_and_only_with_the_token` | Yes. The coordinator heard nothing from an agent for its 400 ms, went on without it and took it back 2.7 s later, so a third copy was right | As strict where no log names a starved or silent machine, and two URLs are always demanded. Otherwise the upper limit says nothing, since there are only three machines. **It no longer notices an agent that stalls by its own fault**, as it did by chance. That is not its subject |
| `disks_that_come_together_from_another_cluster_do_not_delete_a_run_that_was_saved_here` | No. It was split so that a new test could share it | As strict. The same steps and both demands, in the same order |
| The limits in `cluster/passage.rs` | Not shown | **Looser**, as was found above. The quarter is the reproducer's and the workers' tests', but no document gives an agent one. The reproducer had no case of state, and those two tests are rightly back at 32 MiB. That of rows still allows 80 |
| `the_pieces_make_the_ordinary_frame_and_share_their_memory`, removed with the worker's `shared_frame.rs` | No. Its subject went | **Half of it has no successor.** Every cluster test decodes the new framing, but none shows that a worker queues its saved state without copying it. By reading it does: `unload` moves the parcels, and `pour` hands on the same buffers |
| `no_process_outlives_a_signal_not_even_a_paused_one` | Yes | Stricter under `nohup`, where it now really tries a hangup, and otherwise the same. It needs an `env` that knows `--default-signal` |

The spool did not silence that agent. It touches its file only beyond a quarter of `--memory`, 128 MiB there, and that run's parts had a few kilobytes. Even then it reads,
writes and frees on threads of their own, and the wait for room to work is asynchronous. The machine's load was 150. The logs cannot show what else held the agent up.

## A narrowed reproducer, three tightenings and a shared setup

Someone who had changed none of them read these at `569a2a2`, and ran the reproducer.

| test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| The reproducer `unlisted-folder-takes-another-part`, which now removes the summary too | No. Its case was mended | As strict, with `a_stopped_folder_without_checksums_is_held_to_its_summary`, which keeps the old case and also demands code 3 and the stray's name. That test copies the first part, not the last. The reproducer's verdict is unchanged and still shows the bug: 24,096 rows for 20,000. The other open case, a summary that lists missing parts, has no reproducer |
| `is_only_submitted`, in `42d05ae` | It was too weak | Stricter. The saved manifest's own command still excuses it, but another manifest's does so only where a machine has had another build |
| `is_waiting` in `copies.rs`, in `42d05ae` | It was too weak | Stricter. It only adds a condition to the excuse, so in more cases the copies must be on the holders that the manifest names |
| `an_incomplete_finish_takes_the_place_of_a_checkpoint_that_was_merely_found` | The row had been lost | Stricter. It demands the old row's `(FINAL, CatchingUp)` of an earlier record's manifest, and takes nothing away |
| `it_is_not_a_deleted_run_after_the_hosts_have_changed` | No. It was split so that a new test could share it | As strict. The same steps in the same order, with two new hosts, and the same demand |

## A tie between builds, and a narrowed reproducer

| test | why it was wrong | what replaced it |
|---|---|---|
| The simulator's `should_have_taken_office` | In seed 100805494 two builds tied, which lets either hold office. A host then changed sides, and the checker demanded a new coordinator 0.1 s later. A challenge takes over a second | A lead that arises so has the same 8 s to take effect as one that a fault brings |
| The simulator's `check_stop_is_final` | In seed 130102732 a resumption reached the coordinator just as its client was told of an earlier try's stop. The checker forgot that resumption on seeing the run go, and then blamed that very entry for its rows | It forgets the resumption after judging that entry |
| The reproducer `unlabelled-strays-pass-for-an-upgrade` | It was right, and its case is mended | That case is `an_earlier_builds_disks_that_have_no_run_do_not_pass_for_an_upgrade`. The reproducer shows what is left, with the same verdict |

Someone who had changed none of them read these at `1e2576f`. The first is looser only for 8 s after a host has left the other build, and never for a lead that there was already. The reproducer's old case is a test
that demands the run. `a_slow_run_is_not_stopped...` moved word for word, and the split of `an_upgrade_with_a_new_disk...` keeps its steps and demands. The two cases of builds that contend had gone from 16 attempts to 8, and have 16 again.

## Removed reproducers, moved cases and the simulator's rigs

Someone who had changed none of them read these from `79c8876` to `04323e0`, and ran the two removed reproducers, whose bugs are gone.

| test | is the new one as strict? | now |
|---|---|---|
| The reproducer `large-scenarios-restart-together`, for `the_scenarios_that_a_new_coordinator_takes_up...` | Stricter in its measure, which is from an idle agent and up to a checkpoint of every run. **Looser in its fault:** all agents restart, so no survivor with workers of its own takes office | It then kills the coordinator too, and allows the survivors the old 64 MiB |
| The reproducer `study-converges-while-its-queue-shrinks`, for `they_share_themselves_out...` | Stricter. It demands convergence, and under 122.5 hours where the old rule allows 130. The links, trips and incident are the same, beside one unused link | Unchanged |
| `two_good_machines_of_twelve_are_enough` and `half_of_the_relays_cannot_be_reached` | As strict. They moved to `blame.rs` word for word | Unchanged |
| The open cases `waiting-run-holds-the-queue` and `manifest-waits-on-one-copy` | They gained a path, but were **looser**, with 8 attempts for 16 | Both get 16 |
| `the_other_open_cases_keep_the_promises`, removed | Stricter for 24 of its 25 seeds, which are cases with a path and 8 attempts for 1. **Looser for 86003828:** `329de77` changed its case's seed and latency, so the plan that showed the bug was no longer run | Both are kept |
| `a_finished_run_takes_the_copies_that_it_is_resumed_with`, in `329de77` | **Another test.** Its resumption came 1 s after the finish, and now at 120 s | Both are kept |
| `limits/rig.rs` | **Looser**, though it was judged as strict above. A trial that stops is not held to the oracle, and four older tests did not forbid a stop. Two of those would have passed with one at the first event | All four forbid it |
| `limits/model.rs` | As strict. Each new field does nothing unless it is set. The second cell only adds to the state | Unchanged |
| The simulator's `agents.rs` and `workers.rs` | As strict. They follow interfaces, add a mark, and panic at two more things. A worker's lack of room is judged as any such stop is | Unchanged |
| Its `clients.rs` | As strict. The same condition, with a part of it named | Unchanged |
| Its `builds.rs` | It holds no check, but two conditions of excuses. `is_ruling_build_short` and `is_other_build_in_office` are as narrow as their verdicts above say | Unchanged |

Earlier readers had found these looser than what they replaced. Whoever read the above tightened them, and those changes need a second reader of their own.

| test | what had been lost | now |
|---|---|---|
| The download of large state in `cluster/passage.rs` (`7fe5d13`) | It had 30 s for 3, and a failure did not say why. From a store it takes about 1.4 s, so the old limit was too short for half a machine | The head and the body have 3 s each again, on the clock of a thread that is busy meanwhile. That differs from the wall only by time that the machine withholds. Each error is printed. It fails with a delay of 4 s planted |
| `a_damaged_copy_is_passed_over_and_a_lost_part_is_listed` (`04323e0`) | With the same digest, any count of parts would do | Unless the disks were ahead it demands the same GVT, digest and count. If they were, the salvaged rows must begin with the folder's |
| `a_folder_leads_to_its_cluster_without_the_machine_that_was_named` (`e00794c`) | Exit code 0 at the first try, which is not promised if the record goes with the machine | A second test makes the old demand word for word, with an etcd that is not the agents' own |
| `the_pieces_make_the_ordinary_frame_and_share_their_memory` (`7d0a6bf`) | That a worker queues its saved state without copying it | `saved_state_is_queued_once_and_without_being_copied` demands the very same buffers, and a small frame |
| `crowds_and_floods_are_dropped_with_bounded_memory` | It [passed without the limit on strangers](bugs/crowd-was-too-small-to-fail.md) | It fails without it |

## Three reproducers of traffic, and a sample's delay

These are their author's verdicts. A second reader's are in the next section.

| test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| `study-stays-at-two-short-bottlenecks` | Yes. [Its second way was the faster even when full](bugs/study-stays-at-two-short-bottlenecks.md), so nobody should go round | `drivers_learn_to_go_round_two_full_links_side_by_side` has the links that it described, and the same demand. `study-swings-between-short-bottlenecks` makes that demand of a case that still fails |
| `small-sample-understates-a-benefit` | No. Its case was mended, and is in `verdicts.rs` with the same 8% | `tiny-sample-understates-a-benefit` is the same on a fiftieth |
| `large-city-report-leaves-out-origin-waits` | It was too weak, and checked a flag | Stricter. It compares the worst links and their hours |
| `a_sample_of_a_table_meets_the_delay_of_the_whole` | Yes. It demanded that a tenth's queue be 36 s too short, which was [the bug](bugs/sample-understates-a-benefit.md) | As strict. The same 20 s, around the whole's 2,000 s. The tenth takes 2,002 |

## The tightenings, and the tests of the last fixes

Someone who had changed none of them read these from `04323e0` to `886a668`, and ran the removed reproducers but for `study-stays...`.

| test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| The simulator's `check_stop_is_final` | Yes. It blamed the very entry by which a resumption took effect | Yes. The only entry that is newly excused sets a stopped run going, after a resumption has reached an agent. A run that stays stopped is judged as before |
| `promptly`, in `cluster/passage.rs` | The 30 s were too loose | Stricter than those. It is looser than the first 3 s by the time that its thread waits for a core, which on a crowded machine can be most of it |
| `the_scenarios_that_a_new_coordinator_takes_up...`, `crowds_and_floods...`, `finishes` in `limits/main.rs` | They were too weak | Stricter. Each only adds a demand. The crowd's shows nothing if it takes over 5 s to come in |
| `a_damaged_copy_is_passed_over...` | It was too weak | Stricter in both branches, but for the same digest at a later GVT, which must now bring no fewer parts and the same rows |
| `it_leads_to_the_whole_list_at_once...`, `saved_state_is_queued_once...`, `so_does_one_that_has_only_just_finished`, the 16 attempts, `resumed-with-more-copies-as-first-seen` | They had been lost | They are additions. `Machines::start` gives its agents the same options as before |
| `runs_are_listed_oldest_first`, `a_run_on_two_machines_soon_finds...`, `a_lifted_cancel_does_not_win_while...` | No. Their bugs are mended | Word for word, and no longer expected to fail |
| The reproducer `unlisted-folder-takes-another-part`, removed | No, and it now passes | Stricter. `a_folder_without_checksums_or_a_digest_takes_no_stray` has its case, two more strays, and demands every true row |
| `an_event_that_cannot_fit_stops_the_run...`, `the_events_of_one_tick...`, `a_call_that_just_fits...` | The first two demanded stops that broke a promise | Stricter. They demand the oracle's results within the same budget. The two models that now finish end two delays sooner, after the heavy event |
| `limits/rig.rs` | No. It follows the workers' new interface | As strict as that allows. A worker's rows may now come in several sorted runs, and their merge must still have the oracle's digest |
| The reproducer `index-of-rows-escapes-the-budget`, removed | No | **Looser.** `any_slice_is_found_among_bundles...` holds the bundles to a number, but nothing checks the number that the coordinator gives, or an agent's memory. The reproducer now passes, with a growth of 59 MiB where 80 are allowed. Beside a build on the same three cores it did not finish in its 200 s |
| The reproducer `study-converges-beside-a-congested-detour`, removed | No, and it now passes, with 106 hours either way | Stricter. Its test has the same roads, and bounds the hours whether or not the study converges |
| The reproducer `study-stays-at-two-short-bottlenecks`, removed | Yes. A full link of 50 m takes half as long as one of 100 m, and the next half is free, so that way beats the detour. A third reader's own calculation, with even departures, gives 842 hours, and at most 47 s that way against the detour's 78. With two links of 100 m it gives 121 | As strict, on the roads that it described. Its own roads keep a test with a bound on both sides |
| The reproducer `earlier-sample-ends-with-other-traffic`, removed | No, and it now passes | Stricter. `editions.rs` demands the earlier digest, and a stop if the totals are false |
| `small-sample-understates-a-benefit`, and `a_sample_of_a_table_meets_the_delay_of_the_whole` | The first was right, and now passes. The second allowed for the bias | As strict. The same 8% and the same 20 s, around the whole's figure |
| `large-city-report-leaves-out-origin-waits` | It was too weak | Stricter. It compares the figures |
| `an_earlier_builds_disks_that_kept_their_addresses_delete_no_run_of_a_labelled_host_that_is_down` | No. [Its fix was undone](bugs/unlabelled-strays-pass-for-an-upgrade.md) | **Looser:** the host is now up. The old test is back as `nor_do_they_while_that_host_is_down`, and is expected to fail |

## The tests of heavy ticks, made strict again

Another reader of `0fa4726` agrees with the verdicts above, and has put back what was lost. A second reader's verdicts on these changes are further down.

| test | what had been lost | now |
|---|---|---|
| `an_event_that_cannot_fit_stops_the_run_only_for...` | Two of its models ended after two delays, where they had four | They have four again, and must finish within the budget |
| `limits/rig.rs` | Rows that `close` sent ahead out of order would have begun a new run, and passed | All that one cut gives is one run again |
| The reproducer `index-of-rows-escapes-the-budget` | Nothing checked the number of bundles that the coordinator gives, or that agents keep to it | `the_index_of_rows_keeps_to_an_eighth_of_the_coordinators_budget` does, in the simulator, and demands the oracle's rows. It counts spans, and no test weighs a real agent's index |

## Tests in which another seed stood for another build

These are their author's verdicts. A second reader's are in the next section.

| test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| `an_earlier_builds_sample_stays_readable_though_this_one_gives_other_rows` | Yes. It demanded that rows which no build gives be read, which was [the bug](bugs/stray-passes-among-rows-of-a-mended-rule.md) | Stricter. `an_earlier_builds_killed_run_stays_readable_and_takes_no_stray` has the earlier builds' own rules, and three strays |
| `stray-passes-among-rows-of-a-mended-rule` | Its case is mended, and is in that test | `stray-passes-without-its-model` has the same stray, in the case that is left |
| `a_run_of_an_earlier_build_is_verified_reported_on_and_mended` | No, but the warning that it looked for is gone | Stricter. It counts the rows |
| Six tests that edit or replace the scenario in a folder, and the reproducer `resumed-comparison-mixes-editions` | No, but [such a folder is now refused](bugs/comparison-takes-anothers-scenario.md) before their case arises | The same checks. Each also removes the fingerprint, which an earlier build did not note |

## Heavy ticks, fingerprints and a shared setup

Someone who had changed none of them read `4bf37e0`, `e0baaac`, `8d52916` and the split in `4a7833f`. They ran the two reproducers that are still open, which show their bugs, and none of the tests. `603115b` changed no test.

| test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| `an_event_that_cannot_fit_stops_the_run_only_for...` | It was too weak | Stricter. The same demands, over four delays for two |
| `limits/rig.rs` | It was too weak | Stricter. What is sent ahead with a cut joins that cut's rows, so no new run can begin among them. `gathering` does nothing unless it is set |
| `limits/model.rs`, and the simulator's `script.rs`, `agents.rs` and `machine.rs` | No. They serve new tests | As strict. The hop and the draws are the same, `come_together` is off, `told` only watches, and the budget is still 512 MiB unless a script says otherwise |
| `the_index_of_rows_keeps_to_an_eighth...`, for the reproducer `index-of-rows-escapes-the-budget` | No | **Still looser than the reproducer.** It bounds the spans in a machine's list from both sides, but takes a span's 256 bytes on trust. An index that grew in any other way would pass |
| `an_earlier_builds_sample_stays_readable...` | Yes. It could not tell an earlier build's rows from another run's | Stricter. Its first half stays, and its second now demands a refusal. `an_earlier_builds_killed_run...` demands the same rows and a report, under two editions, and refuses three strays for one. It no longer covers an earlier build whose rules no edition has, since such a folder is now refused |
| The reproducer `stray-passes-among-rows-of-a-mended-rule` | Its other seed was the same mistake | As strict, with that test, whose first stray is a later part too. `stray-passes-without-its-model` has the same steps and verdict in a narrower case, and reads through Python |
| `a_run_of_an_earlier_build_is_verified_reported_on_and_mended` | It would have become empty, since it forbade words that are gone | Stricter. It demands every row by count. The warning's successor cannot come beside "computed again", which it still demands |
| The six tests that remove the fingerprint, and `resumed-comparison-mixes-editions` | No | As strict. No demand changed, and only that one line or key goes, so the parts keep their checksums. They now all stand for an earlier build's folder. None has a fingerprint that fits beside rows that differ, as a later build could meet |
| `with_strays_that_kept_their_addresses`, in `cluster/two_clusters.rs` | No. It was split so that two tests could share it | As strict. Both disks now move before any agent boots, and the agents boot in the same order. `nor_do_they_while_that_host_is_down` has the old test's demands, and only the last one's failure is expected |

## A frozen builder, and the summary's fingerprint

These are their author's verdicts.

| test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| `a_saved_run_does_not_wait_for_a_builder_that_is_frozen` | Yes. It passed if it missed the builder | Stricter. It has the same run and limits, and fails unless a builder stays frozen for a second. After a miss it kills the next coordinator, up to ten in all, and the run must go on each time |
| `edit_overrides`, in `end_to_end/rig.rs` | No. It stands for an earlier build, which noted no fingerprint | As strict. It removes the one in the summary too |

## Tests that had only been seen to pass, and two that were looser

Someone who had written none of them undid each of these fixes alone, at `442a910`: both forms of the overtaken checkpoint's, the salvaged tail's in `follow`, the guest's hail, the refusal of an id whose deletion waits,
and sixteen parts of the fixes to studies, samples, editions and fingerprints. Each made its test fail, and all the tests passed with nothing undone.
`they_stay_if_one_of_the_two_is_faster_than_the_detour_even_then` passed throughout, as it should: it guards against a fix that goes too far.

| test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| `a_slice_takes_few_blocks...`, in `rows/tests/round_trip.rs` | No. It follows a new argument | As strict. The same bound on the rows that are sent, and the same rows |
| `cluster/salvaging.rs` | No | It has one more test and a helper, and `assert_salvages` is only made public. Nothing was changed |
| `every_agent_answers_every_question_and_only_with_the_token` | With `machines_left_out`, any silence of 400 ms made its upper limit say nothing | Stricter than that, by the verdict of this reader, who made the change. Its agents have `--machine-timeout 6000`, and silence excuses no third copy. It still cannot notice a short stall, since nothing tells that from a crowded machine |
| `promptly`, in `cluster/passage.rs`, which is unchanged | Yes. Nothing promises that speed on a machine that withholds its processors | It is the first 3 s on an idle machine, and cannot be so on a crowded one. A limit by the wall's clock [has failed there](bugs/tests-that-failed-under-load.md), and a test cannot tell an agent that dawdles from one that the host has starved |

## Waits at origins, and a comparison that another build resumes

These are their author's verdicts.

| test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| `a_report_does_not_load_a_vast_city_to_find_them` | Yes. It demanded that a vast city's report [leave the waits out](bugs/large-city-report-leaves-out-origin-waits.md) | Stricter. `a_vast_city_records_them_and_is_loaded_again_only_on_request` makes the same demand of a run that does not record them, and demands the waits of one that does |
| The reproducer `large-city-report-leaves-out-origin-waits`, removed | No, and it now passes | `origin_waits.rs` compares all twelve bottlenecks to the millisecond, in a small city that is told to record its waits, and sees that a large one does so unasked |
| The reproducer `resumed-comparison-mixes-editions`, removed | No, and it now passes | Stricter. `editions.rs` makes the same demand at four places where a comparison can be left, and compares the last loadings too |

## The budget's last cases

The table has their author's verdicts, and a second reader's follow it.

| test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| `the_index_of_rows_takes_no_more_than_an_eighth_of_any_agents_budget`, for the reproducer `index-of-rows-escapes-the-budget` | No | It weighs all that rows add to the heap of the real `Agent`, coordinator included, at the reproducer's 1.5 million rows for each MiB. It allows an eighth of the budget, and demands that an index with no limit be seen. The rows' bytes and the making of parts are weighed in real processes by `the_rows_of_one_checkpoint_stay_within_the_budget`. No test has both at once, over 96 million rows |
| The reproducer `decoded-plans-escape-the-budget`, removed | No | As strict. `the_plans_that_a_worker_reads_keep_it_to_its_budget` has the same study, measure and limit |
| Three tests in `limits/main.rs` that were expected to fail | No | Stricter. Each keeps its case and must pass. The one with dozens of workers now counts the program too, and the other two have a further case |
| `workers_may_retreat_while_recomputing`, unchanged | No | It failed while the undoing of tiles that are about to move was not counted as a retreat: 4 of 480 plans reached its marks, where it asks for 5. With that counted, 10 or more of the first 120 do, so most of its retreats are now of that kind |

The second reader agrees with the first three rows, from reading the tests. The index's test is narrower than its reproducer, as its row says.

The last test was no longer as strict, since undoing before a move could satisfy it alone. Nor had it been as strict as its name: it takes a retreat at any time, and the simulated operator
resumes with more memory. With moves turned off, one of its first 71 hungry plans retreated at all, and that was before the loss. It stays as it is, and `workers_that_are_full_retreat_in_the_midst_of_a_recomputation`
is added, by the second reader. For each of the same three losses, that demands five plans in which no tile moves, and a worker retreats after the loss and before a checkpoint of the recomputation.
The count of retreats is still true: undoing before a move was already counted, and the new kind too undoes work for want of memory. The glossary now says so.

## Two true stops, the frozen builder and the copies of a part

Someone who had changed none of them replayed both seeds at `442a910`, and read the changes. They ran the two cluster tests six times beside a build and a dozen other busy processes, and both passed each time. They undid no fix.

| test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| The checker, on a stop for room (seed 160013422) | Yes. Of six machines one was away and three killed every worker. The state did not fit on the other two, and nothing had been saved for 8 s, with a patience of 3 s | As strict as it rightly can be. It leaves out only a member that has no workers and whose workers would die at that moment. The sound machines must still lack room |
| The checker, on a stop for missing pieces (seed 160036221) | Yes. Two hosts of three ran the other build, their only checkpoint lacked two pieces, and they waited out the patience. The documents have the other five machines stand aside | **Looser, and rightly.** Whole copies on sound machines no longer make such a stop false. But only while most hosts run the coordinator's unusual build, and its machines have no whole checkpoint |
| `a_saved_run_does_not_wait_for_a_builder_that_is_frozen` | Yes. It passed if no builder was frozen | Stricter. A builder must be seen stopped and the GVT must rise after that, within the same limit. Only a miss is tried again, never a failure. It looks after 1 s, and a frozen builder is given 3 s |
| `every_agent_answers_every_question_and_only_with_the_token` | Yes, at `bd93a2d`. It demanded exactly two copies, though a machine that is left out has its parts copied again | Stricter than with `machines_left_out`, and still **looser than at `bd93a2d`**: an agent that says that it is starved excuses a third copy, and so nothing here shows that the default timeout causes none. Otherwise it demands exactly two. Neither can be demanded of a crowded machine |

## A second reader on the vast city and on `edit_overrides`

Someone who had written neither read the first two. The last is that reader's own change, and nobody else has checked it.

| test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| `a_report_does_not_load_a_vast_city_to_find_them` | Yes, in demanding that a new run's page lack the waits. What it guarded was right: that `run` does not load a vast city again | Stricter. `a_vast_city_records_them_and_is_loaded_again_only_on_request` has the same city and trips, and makes that demand of a run that records nothing. It adds that a new run has the waits, and that `report` finds the same. With ten trips there are hardly any, so their amounts rest on `waits_that_are_recorded_aside_change_no_digest` |
| `edit_overrides`, in `end_to_end/rig.rs` | No, but it had become incomplete: no earlier build put a fingerprint in a summary | As strict. No assertion changed, and its callers still reach the checks of the rows. `a_run_with_no_list_of_checksums_takes_no_other_ones_scenario` tries a folder both before and after it, so the summary's fingerprint is still tested |
| The reproducer `study-converges-before-full-ways`, removed | No, and it now passes | `a_study_does_not_converge_too_high_before_ways_that_are_all_full` has the same roads, incident, seed and bound, and a second fork. It also demands the warning. `study-converges-before-two-narrow-ways` shows what is left |

## Three false alarms, and a planted bug that is caught twice

Someone who had changed none of them replayed the three seeds at `442a910`, and read [the changes](bugs/checker-raises-three-false-alarms.md). At `7397866` all three finish. They also built the planted bug and ran its check.

| test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| The fake disk, when an old one brings back decay (seed 161018408) | Yes. The disk was swapped 1.6 ms before the manifest was published, and 50 ms after it was sent. No coordinator could have known | As strict as it rightly can be. The copy is excused just as one that decays in place is. When the agent starts again the loss is dated, so no later epoch may count on it |
| The checker, on a cancel that outdoes a resumption (seed 161025804) | Yes. The second record knew only the first of two cancels, took the resumption, and was lost 0.1 s later. The guarantees say that the cancel then wins | **Looser, rightly, and by a little more than the guarantees.** It still demands another record and a cancel in force. But it asks only the resumption's own manifest, so it would also excuse a record that heard of the cancel afterwards, and it trusts that manifest's account. Asking every manifest of that record would be stricter, and was not tried |
| The checker, on a checkpoint that is passed over (seed 161043365), unchanged | It was misled. The run was catching up and named no GVT, and the state that was passed over was another build's | As strict. The manifest now names the build that chose, which is what the checker meant. By reading, no choice of the coordinator's depends on the build of a manifest with no state |
| The planted bug `start-from-the-latest-epoch`, with `--most-failures 5` for 1 | Yes. Seeds 18, 71 and 84 now catch it first with "rows were taken back". Those are true catches: the first 142 seeds all pass without the bug | Looser only in that the expected words may come from any of five failures. The seeds and the words are the same, so that check must still fire. It does in the fourth and fifth, seeds 91 and 139, with 4 threads and with 16, and in 14 of the first 20. The limit is now 20, as this reader advised |

## A second reader on the retreat in a recomputation

Someone who had not written `workers_that_are_full_retreat_in_the_midst_of_a_recomputation` read it, and did not run it. It replaces nothing, and is stricter than the test beside it: no tile may move,
and the loss, a retreat and a checkpoint of the recomputation must come in that order. It is a little looser than its name, since a retreat that is reported after the loss, but before the recomputation begins, would count too.

## Deleting by a folder, and files that nothing proves

A second reader found the first as strict as before, and the second stricter.

| test | what changed |
|---|---|
| `an_interrupted_command_does_not_say_that_a_deleted_run_may_be_going_on` | It deletes by the run's id. Its paused command's folder lacks rows, so deleting by that is now refused. The verdict is the same |
| The reproducer `stray-passes-without-its-model`, and `test_the_rows_of_another_programs_model_are_held_to_their_order` | Both demanded that a file with no proof be read. Their successors in `python/tests/test_folders.py` have the reproducer's stray beside a local run's checkpoints, and demand that a sequential run's folder be refused |

## The catalog's last changes, and the rewritten coordinator

A model that made none of these changes read them.

| test | is the new one as strict? |
|---|---|
| The checker, on a finish that names no GVT (`9f6f1b96`, `2e6fdbb3`) | Yes. It is again word for word that of `ca1633c` |
| What a client may be told of such a finish (`5454249e`) | Looser than it had been for some hours, when it contradicted the guarantees. Stricter than at `ca1633c`, which excused it for the rest of the seed |
| The checker, on a catalog that vanishes under a new agent (`52b11030`) | As strict as it rightly can be. What an agent read at its start counts as what it wrote does, and for as long |
| `tombstones_that_cannot_be_read_are_filled_anew…` | Yes. It spoils every segment and counts the tombstones, where it compared one file's bytes. There is only one run to have deleted |
| `with_every_disk_lost_the_run_stops_and_does_not_start_afresh` | Stricter by one step, with the same last demand |
| The checker, on hosts that show a command (`5454249e`) | Stricter. Like the code, it counts any listed hosts, and not only etcd's members |
| `releases.rs` and the operations, on `verify` of an earlier release's study (`fa2b00a1`) | Stricter. It must pass where it had to refuse, and find a changed digest and a lost table |
| The rig of `limits`, whose host now stows bytes (`4117b40a`) | Stricter: an expected failure must pass. Stowed bytes are charged again when they are read |
| `closures.rs`, two forks whose way round crosses a junction (`10c46c1c`) | Stricter. The first must converge at the right hours, where it could also say that it had not. The second was an expected failure, and must now not converge, and give a range |
| The checker's members of an epoch, which now include its standbys (`9d617255`) | Yes. Without them it would have asked less. It takes them from the coordinator, as it did the members |
| The checker, on an allotment that shrinks (`9d617255`) | Looser, and rightly: only once the record has shown the run stopped or queued, as the guide now says |
| `a_run_that_newcomers_keep_crowding_out_gets_a_try_alone`, replaced (`9d617255`) | Stricter. Newcomers must wait after the first crowding, not the third |
| Two expected failures that became kept cases (`9d617255`) | Stricter, with the same 400 and 8 attempts |
| The case `half-saved-run-loses-every-host-at-once` | The reader aimed it afresh, with a longer path that 11 attempts of 16 take. Its plan of 16 faults had lost the situation |
| The checker, on hosts that show a command (`91bdf318`) | Looser, with the guarantees: a coordinator that is not sound need reach only one host. That is still as strict as before `5454249e` |
| The simulator's incarnations (`6db9dec6`) | Yes. Two processes of one machine could draw the same word, which real ones cannot. No draw moves |
| The simulator's ended agents (`966741ff`) | Yes. Half of them are now also seen to have ended, and the rest still only break their links |
| The checker, on guests that a list must wait for (`b9400596`, `f349afa2`) | Looser, and rightly. The guarantees owe nothing to a guest that the record does not know, and a coordinator of another build cannot hear one |
| The checker, on a list with a deleted run (`b9400596`) | **Looser, and by more than it need be.** A tombstone that has just come from a late disk is excused while the list says that it is incomplete, with no limit of time |
| The same (`febd1b31`) | Now excused only while an unheard machine has just returned, which is as strict as it rightly can be |
| `and_one_whose_record_ends_there` (`fa8d3e3d`) | Yes. The record still ends with one case an iteration ahead of the other. It is now the base, which goes first |
| `a_prime_number_of_machines_leaves_only_one_over`, replaced (`18bcaaef`) | **Looser.** Its eleven machines differed by up to half, and now ten are equal and one is very slow. The old test has been put back beside it |
| The planted bug `admit-a-restarting-agent` (`e420529b`) | **Looser.** Its simulation passes with the bug, so a unit test now catches it. Nothing shows that a run still needs the rule |
| The planted bugs `shun-no-machine` and `take-a-run-without-a-host` | Both fail their checks in other words, which the reader has put in. The test of a relay that cannot be reached now passes with the first |
| The story `ranking`, changed by the reader | Its last wait spanned a hundred runs, and ran out twice on starved machines while runs were still finishing. Each run now has the three minutes of a hang. Other stories are unchanged. Read by another: it finds a hang as before, but is **looser** about the whole ranking's time |

### Three kept cases that had lost their situations

None of 400 attempts at each took its old path. All three situations still exist, as about 6,200 fresh seeds showed.

| case | its situation | now |
|---|---|---|
| `cancel-after-a-finish-that-was-undone` | The plan still brings it about, but the third record finds the finish 3 s before the cancel, and not after | Its path demands that finding and then the confirmed cancel, which 16 attempts of 16 reach |
| `found-finish-is-cut-off` | Its siblings destroy the only disk with the finish, and none cut it off | `found-finish-is-cut-off-2` does, in 20 attempts of 40. The old plan is kept too |
| `last-manifest-is-on-another-build-3` | About one seed in 100 takes its old path | Its two siblings demand that path. The old plan is kept too |

The planted bug `forget-a-cancel-at-the-finish` was caught only as a cluster that never rests: the check of cancels asked the members' disks, and the bug takes the cancel from those.
`check_cancels_stay` now demands that no record drop a cancel, and fails 20 of the first 89 seeds with the bug.

## The drivers who go round a closure

`diversion::a_closure_costs_less_the_more_drivers_are_informed` demanded that 200 ± 15 of the 200 who meet a closure go round it. That held only because the driver's threshold
was ignored at the barrier, which was [a bug](bugs/informed-drivers-go-round-into-a-known-jam.md). The way round takes 72 s more and the mean threshold is 105 s, so those of the
last 177 s should wait, who are 20. It now demands 180 ± 10, and sees 182. Its demands on hours are unchanged.

## Changes that had had no second reader

A model that made none of them read them at `6798991c`.

| test | is the new one as strict? |
|---|---|
| `limits/rig.rs`, since `ca1633c` | Yes. No assertion or budget changed. Its host stows bytes free of charge, as the real one does by writing them out before it returns. It never refuses to, so it says nothing of a full disk, where the real one keeps them in memory |
| `end_to_end/releases.rs` (`0dc957e3`, `fa2b00a1`) | Stricter, but for one thing: `verify` of `final`, `base` and `project` had made way for `verify` of the whole folder. Both are now demanded |
| The case `cancel-after-a-finish-that-was-undone` | Stricter. The faults are the same, and the path demands a found finish and a confirmed cancel, not only that the cancel struck |
| The case `found-finish-is-cut-off-2` | It replaces nothing |
| The case `half-saved-run-loses-every-host-at-once` | Yes, about its situation: the old path is part of the new one. Its 16 faults became 6, so it tries less else |
| `rig/comparison.py` (`d52665d3`, `63151717`) | Stricter. The faults, sizes and order of draws are the same. It also compares CSV files and `network.bin`, and leaves out only `cpu_s` besides |
| The story `ranking` (`9f633ebd`) | No: it allowed a ranking ten hours. The change is undone, so all that follows the last fault has three minutes again. That took 78 s with a development build at a load of 100 on 32 cores |
| The checker, on an allotment that shrinks (`c1fe4a67`) | **Looser**, and narrowly: only under a coordinator that is not sound, and only for machines that were no members of the run's last epoch |
| `six_hundred_machines_are_given_longer_than_a_hundred` (`b0a0848f`) | As strict, about a longer time: it pins 2.4 s where it pinned 1.5 s, since so many machines now send fewer heartbeats |
| `speeds::`, which now runs alone (`06ef5310`) | Its demands and limit are the same. It had failed once on crowded cores, and is **looser** in that nothing now shows two remembered speeds coming together there |
| `sim kills::` and `large_calls`, both new | They replace nothing, and their drafts were not seen. The first allows no machine out but the dead one. The second allows the budget over an idle worker, without the program and the inboxes, as the reference says |
| `measuring.rs` (`bfde0959`, `7b7751cf`) | Stricter. Every figure is still demanded. The warning about chance is now demanded where there are no margins |

## With the cures of folders, chains and copies

A model that made none of these changes read them. It found `greed.rs` stricter, and the join, the quota and the study's wait looser. The newcomer is now counted
and the wait capped, as it asked. The second and third no longer cover a folder with checkpoints, and an earlier release's record.

| test | why it changed | what it demands now |
|---|---|---|
| `a_join_starts_no_work...` | A fifth machine now rightly gets a spare copy of the scenario | The older form is back, with eight machines, unchanged disks at a join, and a bound on those that a repair troubles. The bound is five, the keepers of the manifest, where it was four |
| `a_killed_run_is_known_to_lack_its_last_file` | `follow` now reads the agents' checkpoints, which may be further on | The same, with those checkpoints removed |
| `ctrl_c_as_a_study_is_resumed...` | Its made-up record named no run that could be going | The same, with such a run in the record |
| `an_etcd_is_never_filled...` | etcd's bytes in use go up and down by a few pages, so one look could find room | Ten refusals, and then the lack is reported |
| Growth of memory in `greed.rs` | It could compare two agents' peaks, if the coordinator changed | The same bounds, of every agent |
| The black-box stories' wait for a study's end | Its 180 s spanned a hundred runs, and ran out on crowded cores | 180 s from one finished run to the next, and 900 s in all. That is **looser** about the whole time, and the same about a hang |
## Awaiting a second reader: the figures in force

`a_link_holds_its_places_over_the_mean_size_and_follows_its_lanes` demanded 10 places of a link whose capacity needs 21, which no plain link has. Its link now has a
capacity that 9 places carry. The numbers that it demands are the same.
## With [generations](generations.md)

| test | what changed |
|---|---|
| `nor_do_they_delete_a_run_that_only_an_unlisted_machine_has_when_they_pass_for_the_parent` | It demanded that the cluster serve a run under an id that it had deleted, which gave that id a second meaning. It now demands that the folder stay the same to the byte, that the run be named as foreign, and that `salvage` give its digest |
| `nor_do_they_delete_a_run_that_only_an_unlisted_machine_has…`, at its second reading | It was less strict: nothing demanded that the run can be served again. It now does, once the strangers' disks are gone. Beside them the id stays deleted, where `9ef12375` served the run. Its comparison of bytes was also wrong, and failed once: the disk has these hosts' label, so its agent starts on it, drops a power cut's drafts and merges the catalog's segments. That cause is from the code, since nine more runs changed no file. The catalog is now compared by its items, and every other whole file by its bytes |
| Two tests in `changed_hosts.rs` | They waited for a file `heir-of-ID`. One waits for the generation's file, and one for the refusal of the late deletion. Their demands are the same |
| The unit tests of `inherit` and of the vote on a parent | They went with that code. `saved/tests.rs`, `saved/verdict_tests.rs` and `test_hosts.py` have their cases |
| Two tests in `test_operations.py` | Stricter: the first cluster gets no other `--etcd-name` |

## Routes and the gap

| test | as strict? |
|---|---|
| `benchmarks/check-gap.py` | It still demands both times of each trip to the millisecond. It now also bounds the trip's `doubt_ms` by the reference's rules |
| `a_penalty_or_a_red_is_borne_until_it_outweighs_the_detour` | It demanded that all 450 go round a light with a mean wait of 208 s, even those who find it green. It now demands that each goes by the real light, and that 129 ± 2 take it, as on paper |
| The true gaps with signals on a fork's way | Stricter. It was expected to fail at 5%. It now demands that, and is expected to fail only at 2% |
## When cancels lost their clock

| change | why, and what it asks now |
|---|---|
| The checker's cancels and resumptions | They went by stamps, and now go by the true order of the register's writes. Stricter: a late resumption no longer excuses a run that goes again |
| The checker, on a denial | It is judged as a list is. It now also counts the holders when the record was read, and no longer those of an entry that was made since (seed 1280012516) |
| The checker, on a deleted run in a list | A tombstone counts only if the record owed its machine a hearing when it was read. A paused agent had been judged by a guest that booted later. Guests that the hosts' disks name are now owed one even while they are off |
| `a_record_that_begins_again_waits_for_the_guests_that_it_knew` | It now hears a guest and begins again, where it used to fill in the record by hand. A second reader found that weaker, and it hid [a bug](bugs/record-that-begins-again-forgets-its-guests.md), so the old test is back beside it. That reader also found the fixture `hear_disk` weaker, since it takes every pending write for recorded |
| The case `many-repairs-beside-a-run` | Its cancel, its resumption's date and that resumption's arrival are under three records, so the resumption is now refused. It is given again after the last blackout. The other faults and the path are the same |

## A second reading of the changes since `9ef12375`

The reader was a model that had made none of them.

| test | verdict, and what was done |
|---|---|
| `two_clusters.rs` | Stricter about the disk's bytes, `salvage` and `adoption`. It still does not demand that the run be served beside strangers that deleted its id. That is a change of the product, and no test can restore it |
| `a_closure_costs_less…` | As strict: the band is narrower. 177 s of a closure of 1,800 s are 19.7 of 200 drivers |
| `saved/tests.rs` | The cuts are now tried in twice as many cases, and between the two steps of a store's move. `verdict_tests.rs` has the votes. Nothing there follows `a_folder_that_has_been_relabelled…`, whose code is gone |
| `test_operations.py`, `measuring.rs` | Stricter |
| `commands/tests.rs`, the catalog's `copies.rs` | The same demands, with dates for stamps |
| The planted patches | They plant the same faults, but for `count-copies-but-not-zones`, which had become a cruder one |
| The join | Five keepers are promised, so four cannot come back. But any five passed. Now at most one may be new to the run, and four old |
| The study's wait | The whole has 180 s again, of time in which a core was idle. On quiet cores that is the old limit |
| The quota | The test of `9ef12375` is unchanged. In the new one, the ten refusals must now come in a row |
| `hear_disk` | It offers entries in a heartbeat again. It takes writes for recorded only if the offer itself needs one |
| `check-gap.py` | It forgave any doubt near a closure, and 1% everywhere. It now works out what a closure could add or save, and allows the 1% only to routes that may share a fork. A forged doubt must fail it |

## When the operators' tests joined the others

| test | what changed |
|---|---|
| `test_hosts.py`'s seeded test | It waited for a complete list while guests were off, which the guarantees forbid. It now demands that the list wait only for machines that are off, declares those dead, and goes on as before |
| The waits in `testing/operations` | The same limits, in time in which a core was idle, and five times as long at most. At a load of 110 a study was still advancing when its 180 s ran out |
| `a_chains_run_with_the_files_of_a_plain_one_is_refused` | It demanded that the study's `resume` refuse too. That must now mend the folder, keep the foreign file, and leave a study that verifies |
| The last release | It is `9ef12375`. Upgrades and unfinished traffic are tried from `ca1633c` too |
| Tests that need namespaces or `strace` | They passed without them. They now fail, and `scripts/test.sh` skips them by name |
| The loss of a stranger | The run's epoch must be the same before and after |
| `a_machine_keeps_its_inputs…` | It demands no recovery, so it runs alone. `pacing::with_pacing…` is kept apart from the two tests that take every core |

## Telling slow from dead

| test | why it changed | what stands in its place |
|---|---|---|
| The three tests of suspects' turns | They called functions that [the last try](last-try.md) replaced | `crates/engine/coordinator/src/attempts/tests.rs` asks the same of a whole coordinator. The one that was expected to fail now passes |
| `an_inventory_tells_of_its_headway_even_within_one_piece` | Its callback is gone | The same piece and the same least number of steps, counted between reads |
| `in_a_large_cluster_only_two_starved_trials_in_a_row_make_a_machine_sick` | Starvation now needs another machine that does better | The same shares and verdicts, beside such a machine |
| The kept case `queued-run-waits-behind-many-repairs` | Its path needed a slow disk to be taken for hung, which no attempt of 400 now does | The same faults and seed. Its path ends in a repair after the disk has turned slow |

## When each member of etcd got its own folder

| test | as strict? |
|---|---|
| `write_on_full_disk` in the register's `full_disk.rs` | It filled a disk of 8 MiB with a file of 8 MiB, and demanded that this fail. That relied on etcd's certificates lying there. The file now has 9 MiB, and the demands are the same |

## When a toll road came to be charged by the turn onto it

Two tests in the import's `osm_rules.rs` summed the prices of all links. Every piece now bears the price, so they ask what routes pay. A second reader found that
stricter about who pays, and a little looser about where, and closed the gap.

| test | as strict? |
|---|---|
| `a_charge_is_paid_once_by_those_whom_it_is_for` | A sum of 9 became three routes that pay 3 each and cover every link. But charging only street 14, both ways, would have passed with a sum of 6. Each street must now be free as well. Its other cases are unchanged |
| `neither_a_bend_nor_a_free_ramp_adds_a_charge` | Yes. A sum of 3 became a round that pays 3, and a free ramp, which cover every link. The way back must now be free without the ramp too |

## When batches stopped overfilling links

`measuring::a_link_is_charged_only_with_the_delay_that_it_adds` allows 0.151 where it allowed 0.15. It had passed with 0.1492 only through the batches' error: the earlier program fails it with 0.1503
under `queues.batch_credits=false`, and batches now give those very figures. So its slack is as it was.

**A guest that only the record names.** Seed 1650000302 failed the rule that a disk has only what some record has held. A record that has outlived its catalog enters the
guests that it names as present, and the checker knew only of those among its items. It now takes such a name for a first join, and for nothing more.

## The crowd's checker

It allowed 409 for an overtaken command only after a cancel or new settings. But a resumption that is still waiting gives way to a later one, as
`http.md` says, and did so twice while every host was off. That is now allowed too.

A second reader found the allowance for a guest that only the record names exact: it admits one item for each name in a record that was written.

## When forks with one signal got their choice back

`drawn::true_gaps::so_has_one_in_a_grid_with_arrows` had a bound of 4%, fitted to the open bug `luck-at-lights-hides-a-gap`. With the cure of
[a worse bug](bugs/signal-on-a-slower-way-converges-a-third-short.md), one of its eight grids has 4.08%. A narrower cure gave the same. The test now asks for the true 2%,
and is expected to fail there. It still fails outright over 5%, or if a grid does not converge. That is looser than it was.

## The check of the gap at forks

`benchmarks/check-gap.py` [lacked one of the reference's rules](bugs/check-of-the-gap-fails-on-berlin.md). It now allows a trip the doubt that it works out itself from the loading's crossings, with no tolerance. Forged crossings must fail it.

## A second reading of the changes since `3e5f2ed7`

The reader was a model that had made none of them. It ran the link's delay and the kept case. The rest was read, and no planted bug was tried.

| test | as strict? | was the old one wrong? | what it hides, and what would mend that |
|---|---|---|---|
| `so_has_one_in_a_grid_with_arrows` | **No.** All eight grids may now reach 5% | No. It caught a cure that made one grid worse | That cost, and any further slide from 4% to 5%. It should also fail outright if two grids are over 4%, or one is over 4.1% |
| `a_link_is_charged_only…` | **No,** by 0.001 | Its bound was fitted, and so is the new one | No new fault: with and without batches the figure is 0.15032. But the link is charged with 317 hours and adds 197, so the name claims too much. The guide promises only to charge the head of each queue |
| The waits in `testing/operations` | **Only while a core is idle.** Otherwise 120 s become up to 600, and 180 become 900 | Yes, on crowded cores. None of these limits is a promised time | A slowdown or a passing spin in which the product itself fills the cores. A lasting hang still fails. Only other programs' use of the cores should stop the clock |
| The simulator: a finish that names no GVT | It allows one more stop, for a piece of the last checkpoint that no sound disk has | Yes. The guarantees demand that stop | Nothing found |
| The simulator: state that an earlier record replaced | It allows one more removal, and is stricter for other runs | Yes. The agent had been told of a further checkpoint that was complete | Nothing found. The present record's checkpoints are guarded as before |
| The simulator: resumptions in turn | It adds one patience for each calm refusal after an owner's second | Yes. Each may rightly take that long | Nothing found. A hang refuses nothing, and so gains no time |
| The crowd's overtaking | **No, and wider than `http.md`,** which lets only a waiting or failing resumption give way | Yes, for today's product. The 409 is new since `9ef12375` | Any resumption that overlaps excuses a 409, even an equal one in a calm cluster. So only `a_second_resumption_waits_for_the_first` would see healthy ones displace each other. The excuse should need a fault or a lost piece |
| `queued-run-waits-behind-many-repairs` | **No.** Any of 34 runs' repairs ends its path | Yes. A slow disk should not seem to hang | In attempts 0 to 2 the watched run is recorded as finished from its seventh second on, so it never waits behind the repairs. The old path did not demand that wait either. Do not count the case as this bug's guard until it is aimed again |
| `a_chains_run_with_the_files_of_a_plain_one…` | Yes. Seven refusals stay, and the eighth became a mend that must verify and keep the foreign bytes | It was outdated | Nothing found |
| The filler of 9 MiB | Yes. The write still fills the disk, and must fail | Yes. 8 MiB fit on an empty disk of 8 MiB | Nothing found |
| `nor_does_through_traffic_go_round_it…`, which had no note here | **No.** Its second half is now `nor_should_it_when_that_queue_grows`, and is expected to fail | No. Its fix was undone | Nothing: the README lists the bug |
| `check-gap.py` at forks | It forgives more, by a rule of the reference, and Berlin must pass again | Yes, against the reference | It shows that the rule is followed, and not that the rule is right. Only `drawn::true_gaps` tries that |

Four older loosenings were read again.

| test | its state |
|---|---|
| `two_machines_relays_cannot_be_reached` | **Open.** If nothing can reach either holder of a piece, the run stops after its patience, though both are up and can dial out. `a_run_whose_holders_are_both_filtered…` demands that stop, against the promise to carry on through one-way partitions. Nothing is lost |
| `large_calls.rs` and `limits` | **They still differ.** The first leaves out the program and the inboxes, as the reference does. The second counts 8 MiB for the program, and allows 125% or 150% of the budget. At 32 MiB that is a heap of 32 or 40 MiB |
| An allotment under an unsound coordinator | **The excuse stays.** It covers only machines that the last epoch left out. Nothing ties it to the [one recovery in sixteen](restarts.md) that lacked a second machine, which is still unexplained |
| `speeds::` | It still runs alone. `wrong_speeds_are_unlearnt` shows the correction on the balancer's cost model. Nothing shows it on crowded machines |
and is expected to fail there. It still fails outright over 5%, or if a grid does not converge. That is looser than it was, and has had no second reader.

`verdicts::a_project_that_connects_skipped_trips_is_not_judged_without_them` demanded that the verdict be withheld. It now demands the [cost to the other trips](trips-with-no-way.md), within 3% of a calculation by hand.
`measuring::the_report_counts_those_who_still_wait_at_their_origins` and `delays` in `testing/browser/test_report.py` expected a link's delay to lack those who stand on it at the end. Both now demand that they are counted.
`every_file_of_a_study_is_synced_and_so_is_its_name` found a file's renaming by its whole path. Files are now [named through a handle on their
folder](bugs/link-put-in-meanwhile-redirects-writes.md), so it finds that folder by the call that opened the handle. It asserts what it did. It has had no second reader.

`no_file_is_joined_to_rows_that_it_does_not_follow` held a folder with no summary to the rows that it gave with one. Without it, `follow` rightly reads a
checkpoint that was saved just as the run was stopped. On crowded cores that came about in 14 of 142 tries, always with the earlier rows first.
Such a folder is now held to an unharmed copy with no summary, which must begin with those rows. It has had no second reader.
## The grids' bound again

A second reader found `so_has_one_in_a_grid_with_arrows` looser than it had been. Its worst grid now has 4.02%. So every test of true gaps fails outright, with another message
than the expected one, if two cases are over 4% or one is over 4.1%.

## Clones of random plans

`every_pairs_clones_keep_its_own_quarters_whatever_leaves_elsewhere` demanded that clones keep the quarters of an origin whose plans leave at random, which
[was a bug](bugs/clones-of-a-steady-flow-make-queues.md). That origin's pairs must now keep their half hours. Tables, and origins with a peak, must still keep their quarters exactly.
A second reader found the change justified, but the test less strict, since nothing held that origin apart from others' peaks. `clones_of_a_steady_flow_seldom_overload…` now does.
With random clones, `clones_keep_a_rush_of_ten_minutes…` allows each half of the rush to be 13% out. No clone may leave the rush.

## A full disk beside a missing member of etcd

The story `disks` failed now and then. A host had restarted 3 s before and had no member yet, and a full disk then ended another's. The rig notes a lost
record whenever it has left etcd without a majority, but this one fault did not count the members, as the storm's does. It now counts those on the other machines.
A second reader agreed that the test was wrong, and found the excuse barely wider than the guarantees allow. They also showed that the note must span the fault, which it now does.

## Folders and reports

A second reader read these, and ran none.

| test | as strict? |
|---|---|
| `every_file_of_a_study_is_synced…`, `no_file_is_joined_to_rows…` | Yes |
| `the_report_counts_those_who_still_wait…`, and that of connected trips | Stricter |
| The grids' bound | Stricter than 5%, but fitted to the 4.02% that one grid has. It was 4% before the round's fixes to forks |
| The browser's `delays` | Yes, but less independent: the unfinished trips' part comes from the product's ledger |
| The browser's check that the bridge is among the worst bottlenecks | **No.** Its run now ends at 07:30, since the streets before the bridge later outrank it |

## A build that uses up its time

`a_build_that_uses_up_its_time_is_refused` cut a builder's limit to a second, and failed once when the build ended by itself first. It now cuts the limit to nothing. A second reader found it as strict.

## A cancel that gets 409

The crowd's checker took any cancel that got only 409 for one with no effect. But an agent repeats a request by itself, so one can stop a run and then be overtaken. It now counts such a cancel
if the run showed its reason, and a resumption that may have had effect overlapped it. A unit test that asked for 409 while the resumption was only waiting [now asks for 503](bugs/obeyed-cancel-gets-409.md), and for 409 once that is entered.

## A tombstone whose bearer goes down

In seed 2200045727 a new record had heard only disks without a run's tombstone. Its list had the run, and named the one holder as unheard. That machine then returned and passed the tombstone to a coordinator whose own copy
of the catalog was not whole, and that so could record nothing yet. The checker allowed such a list only while the unheard machine was up: it passed the same answer for three seconds, and refused it when that machine lost power.
It now also allows it if the machine is down, is still named as unheard, and has run with that very tombstone since the record began. A holder that had the tombstone before the record is excused no more than it was.
The kept case is `deleted-run-is-in-an-incomplete-list`.

## A stop just at a part's end

Two tests removed a stopped run's tail, and one failed when the run had stopped with exactly four parts' rows. Both now stop a run again until it has a tail. What they assert is unchanged.

## A guest with nobody to speak to

In seed 2300004318 a power cut emptied every disk but one guest's, so the new record could not know of that guest. It returned while etcd held a record of an unknown format, which leaves the cluster with no coordinator.
After 8 s the checker held that the guest had been heard, and faulted a list for omitting its run. Real agents give no list then: the simulator's readers see the record that the unknown one hides.
With that fault cut short the seed passes, and the run is entered within half a second of its end. If a guest that no host names starts during that fault, its 8 s now count from that end.
A first form took the guest for heard as soon as the record had it as present. That comes a moment before its catalog, and five attempts of eight failed.
The kept case is `guest-returns-under-an-unknown-record`.

## The reading of those four

Second readers found each old check wrong, and the two tests of tails as strict. The rest excuse a little more than they must:
- The crowd's checker would pass a 409 while the resumption is only waiting. A unit test covers that.
- The tombstone's excuse lasts as long as its bearer is down.
- The guest's also covers one that had time to speak before the fault.

## With `--cluster-id`

[The id now comes from the command line](cluster-id.md), so the stories about changed hosts give the option. Nobody else has read these yet.

| test | now |
|---|---|
| Those in `changed_hosts.rs`, `test_hosts.py`, `test_identity.py` and `test_operations.py` that change the hosts | They give the option, and declare a removed host dead before they demand a complete list. The other assertions are the same |
| Those that demanded 503 or an empty list for earlier runs while a host was awaited | The runs are served at once, and a used id gets 409. An unknown run still gets 503 until the awaited machine is heard or declared dead |
| `the_disks_keep_their_runs_and_a_deletion_holds_...` | The deleted run may be in a list that says it is incomplete, as after a power cut, and must be in no complete one |
| Those about copies of disks, and a drain that waits for another cluster's work | The copy adopts the runs, where it inherited them |
| `test_a_cluster_keeps_its_id_its_runs_and_its_deletions` | Each seed runs once with each kind of etcd, where it drew the kind at each change |
| The two about a record that was left in an operator's etcd | `test_a_cluster_cannot_leave_its_etcd_so_no_record_is_left_behind` demands the refusal, and that an adopter's deletion stays out |
| `a_machine_that_starts_alone_does_not_vouch_for_a_record_in_an_operators_etcd` | No record can be left behind, so the machine must give the GVT that was published, and a complete list |
| `test_the_losers_of_a_tie_stay_whole_and_lend_the_only_copies_if_they` | There is one cluster, so the deletion holds on every disk. The kept run must still be read from either half |
| `a_deletion_holds_for_disks_that_have_each_served_alone_...` | A disk that serves alone is left as it was, so nothing is adopted back |
| `verdict_tests.rs`, `uniting_tests.rs`, and the tests of loans, notes of dead hosts and an interim's adoption | Removed with their code. `saved/tests.rs` has the choice of a home, cut short at every write |
| `a_run_is_being_entered_until_the_register_has_what_all_its_disks_show` | The entry is made from all the disks, and the new test demands that one disk does not take it back |
| `a_checkpoint_is_unadopted_until_the_home_has_it_or_one_as_far` | The same cases, put to the judgement that the drain now shares with `adopt` |

`test_a_cluster_cannot_leave_its_etcd_so_no_record_is_left_behind` demanded that `GET /foreign` name only the other cluster's new run. [Deletions are now adopted](adopted-deletions.md), so it demands
that run as `waiting` and the deleted one as `deleted_there`. It still demands that nothing is deleted without `adopt`.

## Tables are read as stated

These import tests held [a guess that was itself the wrong answer](stated-readings.md), or a refusal of a table that is now read rightly. Each now demands the right total or the refusal.

| test | it demanded | it demands |
|---|---|---|
| `only_the_modes_that_are_driven_make_traffic` | With `--modes shared2free`, two cars for two persons | One car, and a refusal of a name that no row has |
| `what_may_be_no_further_vehicles_is_refused`, now `what_are_no_further_vehicles_are_not_added` | Refusals of `Car (driver),Car (passenger)` and two more | Their right totals, and those of six more |
| `the_figures_show_a_subtotal_whatever_it_is_called`, `a_subtotal_is_found_past_midnight...` | A long period added to the shorter ones within it | A refusal |
| `a_subtotal_may_be_missing_from_some_rows` | 252 trips, with `grey` added to `red` and `blue` | 202 |
| `what_is_given_and_not_used_reaches_the_results` | That `trucks` beside `trips` be dropped and listed | The same of `tours`. `stated_tables.rs` demands a refusal of such trucks |
| `a_count_is_the_sum_of_one_stations_lanes_on_one_day` | Refusals of six sets of lanes, such as `EB 1, EB 2, EB Total, WB 1` and `A, B, A+B`, and the words of the others' refusals | Their right counts, and a marked draft for the others. Where a total equals lanes that its name leaves out, it now does so exactly: 200 and 305 are no longer taken for 500 |
## Toll roads, and dropped trips

The two tests in `end_to_end/toll_roads.rs` checked the inference of a project's toll road, which is [deleted](money.md). They now state it with `[[toll_road]]`, and demand the same tolls.
The second has 20 cases for 7, in which the hours of the works must make no difference.

Five tests of the import drop over 2% of their few trips on purpose, and now give `--accept routes`. One with a toll in rupees, and one in Python that priced time at the usual value, now give `--vot 20`.

## News at an arrow, and four reproducers

`nor_should_it_when_that_queue_grows` was expected to fail. It now passes unchanged, as `a_new_queue_at_an_arrow_sends_no_through_traffic_round`.

The reproducer `small-sample-understates-a-blocking-queue` asked for a sample's figure to be within a tenth, and that still fails. The tests in `drawn/samples.rs` ask instead for
that or an interval that holds the truth, which is weaker. The reproducers of the usual queue, the ban and the bridge are now stricter tests, against figures by hand.
## Commands with ids

[The design](order-of-cancels.md) changed what some commands are owed. No second reader has yet checked these.

| test | change |
|---|---|
| `patches_that_come_together_all_take_effect` | Three patches with one `after` all got 204. Now each reads a new ticket after a 409, and all three must still take effect. That the second with one ticket gets 409 is a test of its own |
| `a_resumption_that_is_dated_in_the_future_shuts_out_no_later_command` | It got 204, and must now get 409. Later commands must still pass |
| `of_two_resumptions_with_one_date_the_one_that_keeps_more_prevails`, `a_resumption_overtakes_a_cancel_only_if_it_set_the_run_going` | Stricter: the second is refused either way round, and the record is no longer moved on between two commands |
| `a_resumption_with_a_records_very_first_date_lifts_a_cancel_that_a_late_disk_brings` | **Asks otherwise.** The order of the two is unknown now, so the cancel must win. A late disk's other stops must still give way |
| `a_resumption_is_refused_if_a_cancel_has_come_since_its_client_looked` | A repeated cancel gets 204, and not 503, while a later resumption waits |
| `a_cancel_calls_off_a_submission_that_has_saved_nothing_and_waits_for_one_that_may_have` | The cancel no longer waits. It must stop the run if that turns up on a disk |
| The catalog's model of dates, and its test of a stamp from before an upgrade | A model of tickets replaces them, which covers settings too. An `after` of an earlier release is now a ticket that no agent gave |
| The simulator's checks of cancels, and `has_lifted_every_cancel` | Replaced by four rules that hold for every run and for held-up commands, and under later records too |
| Its excuse for a tombstone whose bearer has gone down | Narrower: it lasts 8 s, and not for as long as the bearer is down |
| Its excuse for a guest that starts under an unknown record | Narrower: it no longer covers one that had time to speak to that record before |
| Its allowance for other owners' refusals | Narrower: they may put off the end of a seed, but not a run that is going |
| The crowd's excuse of a 409 | Narrower, to the table in `http.md`. In a calm cluster an equal resumption excuses none, nor does one that was itself refused. A cancel needs a resumption that may have ended a stop, and one that got 410 lifts no cancel |
## Level hours

These changed when the gap stopped forgiving anything, and studies began to [stop on level hours](settling.md).

| test | the change | as strict? |
|---|---|---|
| `drawn::true_gaps` | No true gap may be over 4%, where one could be 4.1%. The test of grids is no longer expected to fail. Nine in ten must settle, and of the drawn forks six in ten must converge | The old bound was right, and is back. Studies that level off are now held to it too, where they were left out. **It is weaker** in that fewer need reach the goal, and that a level study counts as over the usual gap only by what it did not state |
| `so_has_one_in_a_grid_with_arrows` | All eight must have a true gap of 2% at most, settled or not. Six must settle, where all had to converge | Stricter in the gap, which it was expected to fail. **Weaker** in the count: the hours of these small grids swing, so not all become level |
| `drivers_learn_to_go_round_an_incident_whose_queue…`, `nobody_is_caught_on_a_link_that_shuts…` | They ask for `settled` and not `converged` | The bounds on the hours are the same. Means over five minutes show a gap at a closure's edge, which was forgiven and is now stated |
| `closing_a_road_for_good…` | A study of one iteration must warn that it is too soon to tell, and not of a blocked fork | Yes. No study of one iteration settles |
| `a_study_that_ended_by_other_rules…` | It forges broken bans, and not blocked forks | Yes |
| `unfinished_ones_are_carried_on` | `verify` takes every earlier release's runs as given. A resumed study keeps its edition, but not that release's digest | **No.** The method has changed for all of them. Their hours are held as before |
| `a_large_gap_is_tolerated_only_if…`, `seeds_that_are_stuck…` | Replaced by a test of the new rule | **No, by design:** a stalled gap on level hours now gets a verdict that states it |
| Five reproducers of known bugs | Each has a test in `drawn::settling`, `trend.rs` or, for the overloaded grid, `test_study.py` | **No, by design,** for the three that did not settle. They asked for a gap under the goal, and their tests ask for level hours and a stated gap |
| Two checks of `doubt_ms` in `test_study.py` | Deleted with that column | `check-gap.py` now allows nothing |

## Regions

Regions are [no longer tested on the whole network](regions.md#two-regions), so three tests that expected a project to leave its region now demand the right answer in one.

| test | before | now |
|---|---|---|
| `beyond_it_trips_meet_the_delays_of_the_study` | With 740 other trips, the whole network's figure after a restart. With 1,740, only a margin and a warning | With both, a region that has taken in the others, and the whole network's figure to 0.001 hours |
| `a_region_is_left_if_other_trips_would_move_into_its_queue` | No region, and over 220 hours | `it_has_the_trips_that_would_move_into_its_queue`: a region within 5% of the whole, which saves over 220 |
| `a_regions_verdict_is_that_of_the_whole_network` | A quarter or more kept their regions | Its networks are padded with a separate road, and all must keep them |

`a_region_gives_the_verdict_and_the_outputs_of_the_whole` demanded the fitted margin for the border, and now demands none. Two unit tests of the fitted margin for drift went with it:
an effect that creeps for ever, or that is just turning round, is outside the new rule's assumption. One for biases that halve replaces them.
## Tests that hold a run

These have had no second reader. [holding-runs.md](holding-runs.md) has the mechanism. No assertion was removed, and no workload or limit changed, unless a row says so.

| test | before | now |
|---|---|---|
| Those that begin with `interrupted_run`, in `resuming`, `parts` and `salvaging` | Ctrl-C at some moment after the third part | Ctrl-C with three parts and a tail. **They no longer meet a checkpoint on its way,** but for the next two |
| `a_stopped_folder_holds_every_saved_row…`, `a_damaged_copy_is_passed_over…` | One stop, of whichever kind came about | Three: with a tail, just at a part's end, and at full speed as before |
| `a_run_that_stops_behind_its_folder_counts_the_tail_too` | Likewise | Two: with a tail and without |
| `ctrl_c_leaves_a_true_prefix…` | The GVT was somewhere before the end | It is exactly the hold's |
| Those that begin with `unfinished_folders::stop` | At least so many parts, and stopped again until there was a tail | Exactly so many parts, and a tail. A sequential run so has 2 parts where it had 12 or more |
| The other stops and cancels in those three files | They assumed that the run had not ended | It is held |
| `a_killed_command_is_resumed…`, `a_command_killed_before_any_checkpoint…`, `the_furthest_results_are_taken…`, `a_followed_run_that_stops_behind…` | They assumed that the run had not got far | The signal comes as before, and a hold keeps the run from getting further than is assumed |

| other check | what was wrong | now |
|---|---|---|
| `test_work_outlives_a_shutdown…` | It gave up after 18 deadlines, of 189 s in all. With three copies and eight other tests on three cores, 2 of 6 cases failed while they were still adding runs | The same 18 deadlines. It goes on only while each further one adds a run, and while the 189 s last by the clock of the next row |
| `record/spare_time.py` | Its limits stretched fivefold whenever no core was idle, even if the tested program itself spun | The time of the test's own processes counts too, so only other programs slow the clock. That is stricter, and `test_spare_time.py` holds it to that |
| `queued-run-waits-behind-many-repairs` | It no longer brings its situation about | The case stays as it is, and is not that bug's guard. `repairs_spare_a_run_at_work_but_do_not_slow_down_for_a_queued_one` is: 34 repairs take under 2 s beside a queued run, and 34 s beside a started one |
| `a_slow_download_comes_to_its_end`, `a_slow_upload_comes_to_its_end` | Each took 35 s, to outlast limits of 30 s | The steps and the limits are a fifth as long. The library's own limit on a request is cut too, so a client that failed to lift it would still fail |
| The stage `known_bugs` | It ran every group but `stress`, though only a steady reproducer could fail it | It runs the steady ones. The others are no longer run by the script, so nothing shows when one of them breaks |
| The simulator's `owed_a_hearing` | A guest that no host's disk names is not owed a hearing until the register works, if it starts while that fails and the coordinator is dead or paused. Nobody can hear it before. Attempt 27 of `deleted-run-returns-beside-its-tombstone` failed so before this change too |
A file of rates with the class `trucks` was refused, and now means trucks. The test of a misspelt class writes `trukcs`.

`trips_that_a_queue_delays_into_a_ban_are_reported_and_blamed_on_no_project` demanded that such trips drive on, and that the study says so. It still does for edition 5. For edition 6 it demands that they wait.

The new checker of commands was itself wrong twice. It held a late, acknowledged resumption against settings whose ticket was read after its own (seeds 3000002001556 and 3000002002174), and
its called-off submissions quoted no lineage, and so rightly named no GVT (3000002001022). It also excused every command that arrived under a later record, until a planted bug got past it.

## After the merge of these changes

| check | was the old one wrong? | its replacement |
|---|---|---|
| A black-box chain had 180 s to end, after its last fault | Yes, once that limit counted the test's own processor time. On crowded cores a sound ranking had made 93 of its 124 runs, one every two seconds, and was called endless | Each run still has 180 s, and a chain may have 250 runs. A chain that spins or never ends fails as before. One that is only slow no longer does |
| The story `calibration` knew of one run for its day with a surprise | Yes. Such a day now drives a usual day first, which the judge took for a run that was made up | It names both runs |
| The reproducer `small-sample-understates-a-blocking-queue`, removed above | No | It is back, and is expected to fail |
| `a_study_that_is_taken_further_without_its_cluster…` allowed its study 9 iterations | Yes. Level hours take all nine, so none was left to take it further with | It allows 30, and demands the same |
| One of the five rushes in `clones_keep_a_rush_that_shows_only_on_a_bridge` | No. It has failed since clones were kept within their spells: two seeds of five find 30 hours of 50 | It keeps its bounds, as a test of its own that is expected to fail, and is a known issue |
| The pages' comparison of a second bridge had the default iterations | **No.** Now that the gap forgives nothing, it gets no verdict within 80. [The cause](leads.md) is open | It gives `--iterations 160`, and demands the same of the page |
| That comparison, with `--iterations 160`, on a study that was cut short at 10 | In part. Its study had a gap of 18% | The study and the comparison both have [the default iterations](settling.md#a-comparisons-gap-after-annealing), and it demands the same of the page |

## When a sample's answers were withheld

| check | was the old one wrong? | its replacement |
|---|---|---|
| `clones_should_keep_a_rush_that_begins_just_after_the_first_trips`, which was expected to fail | No. The mean of its five seeds is still low | **Looser** in the import: three seeds of five must keep the rush. Its first replacement in `drawn/clones.rs` passed if every verdict was withheld. Now every interval must hold the truth, withheld or not, and end under five times it. At a share of 25% there must be a verdict, which ends under twice the truth |
| The reproducer `small-sample-understates-a-blocking-queue` | No. The simulated vehicles' own total is still low | **Looser**, since it asked for 90% of the truth in one figure. On the same roads, in `drawn/samples.rs` and the pages' tests, a range must stand in the figure's place, and hold the truth. At first its width had no bound. Now it must end under 1.5 times the truth, and the study's must be narrower than the truth |
| `test_a_sample_is_scaled_up_and_streets_are_named` read one figure of delay | That figure is now a range | As strict, of the range's middle |

## Repairs with no epoch

[A mending](mending.md) enrols nobody, several runs may share a manifest's id, and surplus copies are freed.

| test | it demanded | it demands |
|---|---|---|
| The case `old-disk-restores-decay-1` | That its path end in an `Enrolment` | That it end in a `Repair`, which is a piece being copied. Its faults are the same |
| The simulator's check of removals | That no part or listed piece is ever removed, unless its run is deleted | That such a piece has `copies` intact copies on other disks, by the ledger in `world/surplus.rs`. Manifests are now told apart by their run as well as their id |
| `check_nothing_further`, for a restated manifest | Nothing further is whole among an epoch's members | The same among the machines that the manifest names |
| The crowd's search of the disks for an acknowledged deletion | The bytes of a bare tombstone | Those of a deletion [with its grounds](adopted-deletions.md), which is what a command now writes |
## When counts had to say their hours

| check | was the old one wrong? | its replacement |
|---|---|---|
| `counts_are_summed_by_their_roads_types…` judged counts of two hours against one hour's trips | Yes | The same figures for 07:00-08:00, and a count of two hours must be passed over |
| The calibrations' counts for `assign` had no times | No, but such a file is now refused for a longer study | The same demands, with the period stated |
| `test_counts_their_sums_and_the_criteria` summed whichever links of a screenline shared an hour | Yes | Each hour's links are a screenline of their own, with the same sums |
| The appraisal's drawn costs had a maintenance of 0 in any row | No, but such a 0 may now be refused | It has a row of its own, and is drawn only after the opening |
## Lost inputs, yet to be read by someone else

| test | what it demanded | now |
|---|---|---|
| `a_study_whose_agents_have_lost_an_input_stops_until_it_is_told_to_recompute` | A stop, and the right digest after `--recompute` | The right digest from a plain `resume`, after the same loss |
| `test_work_whose_inputs_are_lost_stops_or_is_right_and_can_be_computed_again` | The right answer, with `--recompute` if need be | The right answer, with no further command |

`test_work_whose_inputs_are_lost_goes_on_and_is_right` had two limits of 180 s for a time, because a cluster that had lost every disk could be silent for a minute. The command was seeking a finished run's part for its whole patience,
though the cluster had said that it knew of no such run. That answer now ends the search, and the test has its one limit again.

## Pauses and reminders, yet to be read by someone else

| test | what it demanded | now |
|---|---|---|
| The Rust tests that send SIGSTOP | They went on as soon as the signal was sent. One thread takes it, and the rest run until that one has a core: on crowded cores 397 of 408 processes had not stopped at the first look. So a declaration "during a stall" was answered in 20 ms, once in 96 tries | The same, once every thread has stopped |
| `of_two_resumptions_with_one_ticket_the_second_is_refused_unless_it_asks_for_the_same` | One command is entered | The first is the only head, and is carried out. The other leaves a [reminder](adopted-deletions.md#commands-that-change-nothing), which is counted |

## A finished run whose holder is slow to boot

The kept case `nameless-finish-loses-a-part` demanded the stop of a finished run whose other holder booted a minute after a power cut. Such a run now waits for that holder, so the case has one more fault, which destroys it.
The simulated operator retires a destroyed machine that a finished run is waiting for, and the same stop is then demanded and judged. The old plan is kept in `a_finished_run_is_not_stopped_while_its_holder_is_slow_to_boot`.
