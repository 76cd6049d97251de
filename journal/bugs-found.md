# Bugs found, and their causes

Every bug that a fault test found in the system. Each entry gives the symptom, the cause and the fix.

## By the audit, in the tests with real processes

**A tile was cut twice.** One run in ten failed its audit with no fault. A poll could both cut and move. The old
owner cut the tile and shipped it; the tile overtook the poll on its way to the new owner, who cut it again. No poll
now does both (`6f219b7`). Planted again as `move-in-a-cut`.

## By the other tests with real processes

**A paused worker outlived a killed run**, once, on a very busy machine. A worker asked to be killed with its parent as
its first act, and this one had been paused before it got that far. Its parent now asks on its behalf, between `fork` and
`exec`, before anyone can know its id (`40b34e4`). Agents of a local run had the same gap.

## By the deterministic simulator

A seed's number says how soon the bug showed. It replays the failure only on the commit that it failed on;
[kept-cases.md](kept-cases.md) says how the fixes stay guarded.

### Wrong answers

1. **A worker short of memory undid committed work** (seed 29 of the first 60). It reported its earliest event, and
   then, between polls, retreated to an earlier time to free its history. GVT rose to what it had reported, past events
   that were pending again. The stress model stopped with a fault that the oracle does not have. A worker now retreats
   only while answering a poll, before its report (`3995faf`). Planted again as `retreat-after-reporting`.
2. **The audit could not see that.** It checks that whatever was sent has committed or is pending, and an event left
   behind GVT is still pending, so the sums balanced. Any event or anti-message that is overdue at a cut now fails the
   audit (`3995faf`, `cde5211`). The first attempt only left overdue ones out of the sum, which would have let a
   stranded anti-message pass.
3. **The same again, while recomputing** (seed 26447, caught by the repaired audit). Recomputing holds the announced
   GVT at the next saved cut, but the coordinator remembered the later GVT that it had found. A worker may retreat to
   what is announced, so the remembered one was no longer true. It is now forgotten (`03c00be`). Planted again as
   `keep-a-held-back-gvt`.

### Broken promises about what is published

4. **A stop published a manifest with too few copies** (seed 11). When a run stopped, the newest manifest on any disk
   went into the record, even if its epoch had failed while writing it. Now it does so only if it has all its copies,
   or if the record has no entry to go by (`42104d1`). Planted again as `stop-on-an-unsaved-manifest`.
5. **A run was recorded as finished at GVT 0** (seed 257). The fix above caused this: it kept the old manifest, but
   took the outcome from the new one. Both now come from the same place (`2ccead5`).
6. **An agent with an empty disk denied a published run** (seed 2), with a 404, after etcd had been formed afresh and
   before the coordinator had read the disks. A fresh record now carries a *doubt*, which makes that a 503
   (`d5cc578`). Three more seeds found three ways to lift the doubt too early: a disk that knew the run came back later
   (851, `527f154`); the coordinator heard nobody (2841, `d09e99a`); the only machine that knew was not among the
   listed hosts (145815, `7d45493`). Hearing a majority was still not enough, as four seeds with harsher faults
   showed, so the doubt now stays until every machine has been heard (`93e02a8`).
7. **The published GVT could fall after etcd was formed afresh** (found by reading, while working out what the referee
   should allow). We had thought that reading the manifests prevents this, but not if every machine with the last one
   is away. If the absent machines are enough to have gone on alone, and between them hold every piece of the manifest
   that was found, the coordinator now waits for them or for `resume` (`d5cc578`). Planted again as
   `trust-a-fresh-register`. Seed 410372 then had a lone machine with an old disk record a stop at an old GVT, so fewer
   machines than copies are never believed while others are away (`266682b`). What is left of this case is in [the guarantees](../docs/reference/guarantees.md).
8. **A repeated submission could start a run again from nothing** (also by reading), if etcd had been formed afresh in
   between. The disks are now asked first (`d5cc578`).
9. **A repeated submission was confirmed before the run was in the record** (seed 1065). A new coordinator had found
   the run on the disks and took the command as already done (`2ccead5`).

### Needless stops and stalls

10. **A coordinator cut off from every agent, but not from etcd, stopped a healthy run.** Its record kept beating, so
    nobody replaced it. Found by reading, and by the black-box check independently. It now lets the record stand still
    for 2.5 s, once, so that another can take over (`2066f13`). Planted again as `never-make-way`.
11. **A run stopped for a lost piece that nobody had been promised** (seed 8644). Recovery preferred a newer manifest
    that was never published, and did not fall back to the published one, which was whole (`527f154`).
12. **A run whose scenario was lost never reached the record** after etcd was formed afresh (seed 9336), so clients
    got 503 for ever. It is now recorded as stopped (`2066f13`).
13. **Commands hung while the coordinator waited for absent machines** (seeds 1615 and 3539), and **that wait kept
    other runs out of the record** (seed 43575). All came with fix 7. Commands are now refused with the reason, and
    runs take turns (`2ccead5`, `2066f13`, `18afb77`).
14. **Lost copies were never made again after a one-way partition** (seed 17221). A repair is begun when heartbeats
    change, and heartbeats had got through all along. Leaving a living machine out now books another look
    (`527f154`).
15. **A paused worker took 40 s to replace, with a timeout of 10 s** (seed 84046). Every failure in a row lengthened
    the timeout, in case the model was slow. Now only an epoch that lasted long enough to time out does (`18afb77`).
16. **Recovery stood still for 40 s** (seed 171773). It had asked a machine with a full disk for a piece, and the
    message was lost. Such a machine is no member, so nobody watched it. It is now asked only for what no member has,
    and then the wait is one timeout (`c9d1b48`).
17. **Events chased tiles that never stood still.** With all tiles moved in every round, forwarded events held GVT
    back, and seeds took minutes. Moves now wait once GVT has been still for two rounds (`2ccead5`).
18. **A needless epoch after a finish** (seed 11677), which read every saved file again. The last machine's arrival
    was noticed a tick late, after the run had entered the record, and so looked like a reason to repair it
    (`527f154`).
19. **Two coordinators used one epoch's number** (seed 597328). One was left from before etcd was formed afresh, and its
    call arrived late. The other saw its own number in the heartbeats, and settled down to wait two minutes for answers
    that had gone elsewhere. A heartbeat now says when the epoch is another's (`d63c9b4`).
20. **The coordinator left its own machine out** (seed 571465), to settle a tie between two that could not reach each
    other, and then reported as lost a manifest that was on its own disk (`d63c9b4`).
21. **A run with lost pieces went on counting as finished** (seed 2024). Its recomputation failed before saving
    anything, and nothing looked at the run again. A failed recomputation is now followed by a check.
22. **Earlier runs were neither repaired nor served while a long run went on** (found by the black-box check on real
    machines; the simulator's runs were too short). The coordinator has one job at a time. A live run now steps aside
    once others have waited a minute (`93e02a8`).

### In the closing campaign

**A fresh etcd trusted a restatement that was never published** (seed 1,033,530, one in 100,000). Two machines wrote a
restatement and were cut off. The other two went on from the same pieces, and then etcd lost its contents. A new coordinator
reached only the first pair, saw that their manifest named no absent machine as a holder, and carried on with an epoch
number that had been used. The GVT did not fall in this seed, but could have. A restatement names only its own members, so it
is no longer taken as proof that the absent machines lack its pieces.

### After recovery was rewritten

The checker was [made stricter](simulator.md#a-second-look-at-the-checker) by someone who had not written the new recovery.
None of these lost a row or made a GVT fall, but the eighth left fewer copies than were promised.

1. **A repair named the GVT of a checkpoint that had lost pieces** (by reading, and then seed 2,009,038). A stopped run's own
   manifest was lost, and a further one that had never been published was found without all its pieces. The repair
   restated it, and so raised the published GVT to a point from which the run could not go on. The entry now keeps its
   checkpoint. Planted again as `stop-on-an-unsaved-manifest`.
2. **A cut-off coordinator stopped a run that the rest could have finished** (seed 526, once the excuse for a coordinator in
   trouble was taken out). It abdicated only once, for 2.5 s, and etcd happened to be failing just then. Two cut-off machines in
   a row would have done the same. Abdicating every time would let two such machines take turns for ever, and a list of those
   that have had a turn would go stale when a partition heals. So a challenge now says how many machines its writer can reach,
   and a coordinator with no run at work gives way to any greater number than its own (`protocol/src/reach.rs`).
3. **A run stood still for 40 s behind a one-way partition** (seed 3,018,671). The coordinator's disk was full, so it was no
   member, and its probe never reached the member that it was cut off from. That member's heartbeats still came. A member that
   leaves a probe unanswered during a stall now ends the epoch.
4. **A repeated submission or a cancel could be confirmed from one disk** (by reading), if a new record had found the run
   stopped or finished there. The answer now waits for a repair, or gives the reason for the stop.
5. **A lasting fault was logged in every epoch** (58 of the first 872 seeds). A full disk and a damaged file were logged at each
   inventory, and two reasons for ending an epoch that took turns were each taken for news.
6. **A peer's message could panic an agent, or hang it** (by reading). Tile, worker, table and rank numbers were used as
   indices, a list of members that named one twice made an agent pass a broadcast to itself for ever, and a second `Begin` or
   `Tiles` started the workers again. `protocol/src/validation.rs` has the rules, and the fuzz target `agent` tries them.
7. **A run that was found finished on one disk stopped when that disk went** (seeds 4,005,662, 4,013,793 and 4,018,407), although an
   earlier checkpoint was whole on the others. No client of the new record had been told that it had finished, so it now goes
   back to catching up.
8. **A run could lose its settings, and go on with two copies where three were asked for** (seed 5,006,976). If a new coordinator's
   first epoch found no manifest, the job took the default settings and kept them when a manifest came. The checker had taken the
   number of copies from the manifest itself, so only the new check of a confirmed command saw it. It now compares the two.
9. **A paused coordinator wrote a manifest whose pieces were gone** (seed 2,527, when a change to saving shifted the timing). It woke
   to the receipts of its last checkpoint, whose state its successor had by then replaced and deleted. That manifest could never
   have been published. A coordinator that has been still for a second now reads the record before it acts again.
10. **A coordinator stopped a run for lack of pieces that healthy machines held** (5 of 100,000 seeds, all with a patience of 3 s).
    Nothing was lost. The patience ran out while the fault was the coordinator's own, in three ways:
    - Its enrolment had left out machines that were alive, because of a cut that had since healed (seed 7,024,691) or of its own
      slow network (7,094,067).
    - It was cut off and had abdicated, but took up its office again before a successor was ready (7,026,645 and 7,050,392).
    - It was cut off and nobody challenged it, because the rest still followed its predecessor, which had lost the register and
      takes six seconds to resign (7,022,416).

    A shortage is now borne for up to 15 s more if a living machine was left out, or if the office has lately changed hands or been
    claimed by a better connected agent. [giving-way.md](giving-way.md) has the rule as it now is.

### After the kernel's memory was rearranged

1. **A worker with large states and a tight budget ran one event for each round of GVT** (seeds 7,017,145 and 7,017,670, "the cluster
   is stuck"). A chunk of the log had 256 entries whatever their size, and the open chunk counts as history. With states of 8 KiB that
   was 2.1 MB, in a room of 1.7 MB, so a worker with no history at all was over its budget and retreated at every poll. Each run took
   50 to 70 s, and a queue of them outlasted the checker's wait. The first guess, that the step had collapsed, was wrong: it was
   growing. A chunk now has at most 128 KiB, or one entry, and the same runs take about 3.5 s. No answer was wrong.
2. **A seed did not always replay exactly** (found by replaying 7,017,670 twice). The padding that aligns a tile's cells depends on
   their address, and was counted in the tile's bytes, which go into reports. The whole allocation is now counted, whose size is fixed.

### After runs were queued

**A queued run logged a lasting fault again** (seed 7,051,955 and four others). Its job ends as soon as it has saved the run afresh,
and the end of any job cleared the faults already logged. Now only a new checkpoint or a repair job clears them.

### After sick machines were first left out

**A run stopped beside a machine that had been well for 15 s** (seed 8,072,370, "failed again and again"). The workers of two machines
in three died as they started, so one of the two had to stay, and every epoch failed. The other recovered, but a sick machine repeats
its trial after 5, 10, 20 and up to 80 s, and the run's patience ran out first. A machine whose workers die now also repeats its trial
whenever it is asked to enrol, unless one has failed in the last 3 s. While the run goes well without it, the intervals grow as before.

### After inventories began to trust seals

**An old disk passed off a decayed copy as intact** (seeds 8,008,984, 8,009,349, 8,050,362 and 9,000,008, "too few durable copies").
A sealed piece decayed, and a reader found that and took the seal away. The machine then came back with an earlier image of its disk,
which had the decay and the seal. Its inventory listed the piece unread, so the piece was published, or left unrepaired, with one good
copy where two were promised. That copy was intact in each seed, but one more fault before the patrol came by would have lost the piece.
An agent cannot tell an old disk from a current one, so its first inventory of each run now reads every piece.

### Seen, and not fixed

**Wrong work can multiply.** When workers may run many mean delays apart (pacing off, a long fixed step, or a lead of
50), PHOLD with mostly remote events and constant moves breeds wrong events faster than anti-messages catch them. Only
the byte budget stops it. The seeds that were let finish gave the right answer, one after 71 s where 20 ms is usual.
A throttle has since [cured this](event-cost.md#wrong-work-no-longer-multiplies), unless pacing is off.

**A machine whose workers always die is never left out.** Its agent answers, so the run tries it again and again, and
then stops and names it.

## By the black-box check

It also met the cut-off coordinator, number 10 above, in its fourth random story.

1. **Readers kept `resume --recompute` from ever finishing** (seeds 4 and 9). A manifest goes on naming the last holders of a lost
   piece. Each time a reader asked such a holder for it, the holder reported damage, which ended the epoch. Reports were limited to one
   for each manifest, but every epoch publishes a new manifest. The run stopped with "failed again and again", and the stopped run then went
   on to epoch 891. An agent now reports only a piece that it has told the coordinator it has (`cea8fe8`).
2. **A resumed run stopped for lack of room while the room was on its way** (the story `memory`). "No room" was final if no machine was
   missing. Three had just come back, so they were not missing, but they had not yet joined the epoch. It is now final only if every
   known machine is at work (`0721f64`).
3. **A finished run was neglected while the next one ran** (on 22 machines). The coordinator has one job at a time, and a live run came
   first for as long as it lasted. So the earlier run's parts still named two destroyed machines, and after a power cut, which makes a new
   etcd, it was not entered in the record and answered 503. A live run now steps aside for one epoch once such work has waited a minute
   (`93e02a8`). The story `earlier` repeats the case on one machine: it fails before that commit, and passes after.

## By reading the checks again

A second reader went through every change to the checks, and found four that had become weaker than they needed to be. A deleted
piece counted as a copy for any coordinator, and now does only for a deposed one. A run whose deletion had been refused could lose files.
A stop for full disks needed no disk to be full. And the test of a lossy network counted loads in place of epochs; it has its first bound back.

The third had hidden two bugs, in about one seed of 330. A disk that *hung* was reported as full, with the advice to delete some runs.
And a disk that had been full twice was not tested again for 10 s, so a run could stop for want of it after it had room.

Of the reader's other findings, four are [mended below](#after-the-last-excuses-were-taken-out), and one in
[the black-box check](black-box-excuses.md). The last was that the placement test allowed a worker 1.2 times the mean and a tile.
It allows 1.13 again, and placement was mended to meet that.

## After the last excuses were taken out

Six seeds were still failing, and [the checker was made stricter](simulator.md#a-third-look-at-the-checker) once more. Each name below is
that of a [kept case](kept-cases.md). None of these gave a wrong row or a GVT that fell.

1. **A disk that had been full and then hung was called full for ever** (`full-disk-then-hangs`, `full-disk-hangs-before-its-test`). The
   write that would have shown it had room never finished, and a hang was noted only on a disk with no other fault. The run stopped with
   the advice to delete some runs. A hang now replaces the older fault.
2. **A cut-off coordinator stopped a run for lost pieces** (`cut-off-coordinator-has-a-newcomer`, `cut-off-coordinator-has-three-newcomers`,
   `cut-off-while-the-register-fails`). [giving-way.md](giving-way.md) tells of it.
3. **A list left out a run without saying why** (`census-before-the-hosts-have-told`). A new record's census began once every host had sent a
   heartbeat. But a heartbeat meant for the last term does not say what the host holds, so those hosts were named as unheard. A list
   with unheard hosts is given at once, so it skipped the second in which unlisted machines can speak. The census now waits for the holdings.
4. **"No room" was final while a machine was merely away** (by reading; `room-is-only-absent`). The check before an epoch and the check during
   one had a rule each. They now share the one that waits out the run's patience unless every known machine is at work.
5. **A run that was found finished on one disk was confirmed with pieces missing.** That was by design, so that clients need not wait, and
   the checker excused it. It named a GVT whose pieces had too few copies. Such a run now catches up like any other, and finishes as soon as
   an epoch finds every piece. The state of an unconfirmed finish is gone, with its seven special cases. That brought back
   [an older bug](black-box-excuses.md#a-finished-run-ran-again-again), which now has a smaller cure.
6. **A command that changed nothing was confirmed from the record alone** (`cancel-of-a-finished-run-that-is-lost`,
   `cancel-of-a-finished-run-on-one-disk`), even if every disk with the run had been lost long before. A deletion likewise counted the
   tombstones of machines that had since died. Both now wait until enough living machines show the command on their disks.
7. **Disks were told of a deletion before the register had it** (`coordinator-dies-with-a-tombstone-unrecorded`, and one seed in fifteen once
   it was checked). If the coordinator died then, a list showed a run whose tombstone was on a machine that had been heard. One that had been
   replaced could have deleted a run that its successor refused to. The record now comes first, except on a lone machine, whose register may
   be on the very disk that is to be freed.
8. **A run stopped for disks that had had room for half a minute** (`disks-have-room-again-during-an-enrolment`,
   `disk-was-full-when-the-enrolment-began`). The recovery had been waiting for a hung disk all that time, and then went by the inventories
   from its start. It now starts again when such a disk is well.
9. **A run that lacked memory took back every sick machine** (`one-sick-machine-is-enough`), and kept one whose workers died even when the
   others had become enough. It now asks for one machine more than it has found to be too few.
10. **An agent that kept restarting counted as merely slow** (`restarting-agent-beside-a-slow-machine`), so it was kept whenever half of the
    machines were slow. It now goes as readily as one whose workers die.
11. **Failures were added up across a cure** (`failures-of-a-cured-machine`). Eight came of a machine whose workers died. It recovered, a disk
    was full for a moment, and the run stopped at once. The count now starts again when such a machine is well.
12. **A cut-off newcomer took the census of a new record** (`cut-off-newcomer-takes-the-census`), and a list left out a run that another
    unlisted machine held. That one had been challenging it all along. A coordinator that has yet to take the census now gives way as one that
    lacks a piece does.
13. **A living coordinator was counted as the fourth to be lost** (`fourth-coordinator-is-only-unheard`). Its successor does not wait to hear
    from it, so as to recover quickly, and stopped the run in its first moment. It now waits if the run would otherwise be stopped.
14. **The cure for the sixth confirmed a cancel from old manifests** (`finished-run-is-lost-during-a-cancel`), if a finished run was stopped for
    lost pieces while the cancel waited. Only manifests that show the stop now count.

The sixth seed, 8,062,581, was an error of the checker (`sick-machine-has-the-memory`). It demanded that a run go on without a sick machine,
but counted that machine's workers when it judged whether the rest had the memory. They had not: six tiles of 8 MiB do not fit four workers
of 16 MiB. It now counts the workers of the machines that are well, and in return excuses a stall only above 75% of the budget, not 50%.

## Two lists that omitted a run

Both seeds asked for the list of runs after the register had been lost and a host destroyed.

**A guest on another build went unnamed** (seed 31,087,138, `guest-has-the-run-and-another-build`). The only living host ran another
build, and took the census. The run was on a guest, which is a machine that is not among the hosts, and which could only greet it. The list named the
dead host as unheard, and not the guest. Had that host been declared dead, the run would have been denied outright. A census
that is still open now waits for such a guest too. Only hosts can be declared dead, so it waits only while the greetings keep coming.
A census that is complete is not opened again, since every upgrade would then put the list in doubt.

**The other was an error of the checker** (seed 31,064,335, `agent-is-paused-before-it-answers`). We had suspected its two blackouts with old
disks. Printing each reading of the record showed otherwise. At 41.30323 s an agent read a record that lacked the run and named its only
holder as unheard, which was the truth. It was paused 27 µs later, for 50 s. Meanwhile the holder came back, and the run was entered and copied.
The agent woke and gave its list, and the checker held the new copy against it. No agent can prevent that, since a pause may come after
its last look at anything. The checker now judges each list against the disks at the moment of the reading, which it did not do before. It
still judges it against the disks at the moment of the answer too, unless the record has entered the run in between. Campaigns count those
answers as `CopiedDuringAnswer`.

## A cancel confirmed from an old finish

Seed 42,085,032 (`cancel-after-a-finish-that-was-undone`) confirmed a cancel that the checker found on one disk of the two required. The run had
finished in epoch 4. After a blackout with old disks, a second record could not find all its results, and set it going again from the start. After another
blackout, a third record found the final manifest on two disks, and entered the run as finished. A cancel of a finished run waits only until
enough disks show the finish, so it was confirmed. We printed what the disks held just before:

| machine | manifests |
|---|---|
| m0 | Epoch 4's finish with 12 of its 17 pieces, and running ones from epochs 15 and 16, both whole |
| m2 | A running one from epoch 3 |
| m3 | Epoch 4's opening, which is whole, and its finish with 12 of 17 pieces |
| m4 | Running ones from epochs 15 and 16 |

The checker was right. By the rules of the census, a record that found m0's manifests and no second finish would enter the run as catching up. Its epoch would pass
over the broken finish and go on from epoch 16, so the cancelled run would run again.

A cancel now counts only manifests that were written under the present record. A run that a census enters is repaired in any case, so the cancel waits for that
repair, and the client may be told to try again. Here the repair finds results missing, the run is stopped, and the cancel is confirmed once the stop is on the disks.
We did not take each disk's highest epoch instead, as the checker seems to, because the checker knows the true order of epochs and a coordinator does not: a new
record can use a number again. A repeated submission is confirmed as before, since any manifest shows it.

That cure was not enough. By the same reading, m3 too would have let the run go again, from the opening that it had not yet tidied away, and so would any disk
with only the finish, beside an older disk. The checker could not see it, since it asked only where a cancel was when it was acknowledged. It now also demands that
no epoch has work while one of its members shows the cancel. `cancel-outlives-a-broken-finish` then failed in eight attempts of eight.

The cause was that a finish took the place of the user's decision, though a finish can be lost and a decision cannot be computed again. It did so in two special cases.
A cancel of a finished run wrote nothing, and a census that found a finish on too few disks ignored any later stop. Both are gone. Every cancel is now saved by a repair,
the manifest keeps the user's words beside the outcome, and a census that cannot prove a finish goes by the latest decision. No confirmation of any command counts an
earlier record's manifests. We considered letting no finish ever be undone without a user, which needs no new field. But a run whose last manifest was cut short by a
power cut would then stop beside a whole checkpoint.

The new demand found a second way, once we aimed at it (`cancel-has-a-lower-epoch-than-the-run`). Every epoch of a run at work dated its decision afresh. So a disk that had seen ten
epochs outranked a cancel that a later record had made in its third, while that disk was away. A run that has only ever been submitted now keeps the date of its submission, which
every stop must exceed. A resumption on the absent disk can still outrank the cancel, since nothing shows which came first.

## What a refused submission left

By reading, and then by a test: a submission can be refused after some disks have taken its first manifest. The record has no entry for it,
so `delete` said that there was no such run. It now deletes a run that has only such manifests, once every host has been heard. The
coordinator does not do that by itself, because a tombstone is for ever, and a client may submit the same id again. So if nobody deleted
the run and the record was lost, the next record took it up, although its client had been refused.

No refusal can take back a manifest from a disk that is out of reach. We considered a first manifest that no census counts, but the record names a GVT before a second could
be written. We also considered entering the run before its first manifest, which would have put an entry with no checkpoint before every reader. Instead the coordinator now
says what it knows. The record already notes each attempt at a run before anything is written, and that note now stays if a manifest was sent. While it does, a refusal says
that the outcome is not known, and a repair completes the submission as soon as it can, so the run is listed and queued. The cases are `submission-is-refused-half-saved` and
`coordinator-dies-with-a-run-half-saved`. A scenario that was written with no manifest after it is no run, and nothing removes it yet.

## A list that forgot the guests

A new record waited only for the listed hosts. If two guests had taken a run while the hosts were away, the list left it out and called itself complete
(`only-guests-have-the-run`). Yet the hosts' manifests named those guests. Each agent now tells a new coordinator who saved its latest manifest, and the census waits for
them as it does for hosts, until they are heard or declared dead. That replaced the rule by which a guest on another build was waited for only while it kept greeting.

We did not take the names from every manifest, since a finished run goes on naming a guest that left months ago, and every power cut would then need an operator. Names are also
ignored on a disk whose own machine has changed its address, as under Slurm. A guest that no disk in reach has heard of cannot be waited for by any rule.

## One host on another build

In seed 50,042,509 (`last-host-has-another-build`) two of three hosts were destroyed, and the third was restarted on another build. Two guests had all that the run needed. But
their build had no host, so they stood aside, and the host stopped the run for too few machines. A guest now counts itself, as it does in a challenge, and so ties with one host.

## A port that had changed hands

Once, among many tests at the same time, a local `resume` ended with "the token is missing or wrong". The client asks only its own agents.
But an agent passes commands on to the coordinator that the record names, which at first is the previous launch's, and any other local run
may have that port by now. Its refusal went back to the client as final. It is now a 503, and the client asks again. We found this by
reading. That cure still showed the token to whoever had the port. A local agent now asks only the hosts of its own launch, and a test
listens on the earlier launch's ports while the run is resumed.

## A list that hid its doubt

After a power cut, with one host still away, `tidewarp runs` showed a deleted run, left out an acknowledged one, and exited with 0. The agents
had said in a header that the list was incomplete, and the client dropped it. The command now names the host and exits with 1. `cancel` used the
same list to guess which run was meant, and now refuses if there is any doubt.

## A summary with an earlier GVT

The black-box story `manifest` failed once, at `8edb96d`. A checkpoint was published, one client was told its GVT, and 40 ms later both machines that had its manifest
were gone. `tidewarp run` had not fetched that manifest. It heard of the stop, and wrote a summary from the manifest before, so it reported a GVT that was
earlier than one already told. The record had the right one all along.

A command that is told that the manifest is lost now asks for the run's status, and reports that GVT. Its counts and digests cannot follow, so the summary lists the
manifest as missing, which also keeps `verify` from demanding rows that the folder never had. `a_command_that_never_saw_the_lost_manifest_reports_no_earlier_gvt`
pauses the command for some checkpoints, and fails without the cure.

## A member given up as its cut ended

The black-box story `network` failed once, at `2a873a6`: three machines lost their etcd although none had died. The agents' logs and the history give this order.

| seconds | what happened |
|---:|---|
| 0 | The link between the first two machines is cut. The first hears only the third |
| 8.0 | The link is mended, and the third machine is paused |
| 8.3 | The first gives up its member |
| 11.2 | The second, now alone, gives up its own |
| 11.9 | They found a new etcd |

A supervisor gives up a member that has no quorum after 20 s, or after 2 s if the others' reports explain why, as when a majority serves without it.
Both waits were counted from the loss of the quorum. During the cut the first machine heard only one serving host, so the long wait applied. When the cut
ended it heard two, the short wait applied, and that had run out long before. So the member was killed at the very moment when it could have recovered.
The short wait is now counted from when the explanation began. etcd's own logs were not kept, so we infer that the second machine led etcd, which would be why
the first had no quorum while it could reach the third.

Our first guess was that connections recovered slowly from the cut. But the member was given only 0.3 s. We also suspected the shorter retransmission time
of `b731e2d`, which is set on neither etcd's sockets nor the supervisors'.

The simulation had missed this because its members serve whenever they can reach a majority, leader or not, and connect again at once. A member can now be
stranded, and `etcd_outlives_a_pause_that_follows_a_cut_between_a_member_and_its_leader` fails on its first seed without the cure.

**What remained.** Giving up a member is a bet that the other two will last until it is replaced. We varied that test, with 20 seeds for each timing and a member
that stays stranded for 6 s into the pause, which may be longer than a real one would.

| length of the cut | from its end to the pause | seeds that lost etcd |
|---|---|---|
| 2 to 14 s | 0 to 0.5 s | none |
| 2 to 20 s | 0.8 to 2.5 s | 9 to 20 |
| 16 to 20 s | 0 to 0.5 s | all, since the long wait runs out during the pause |
| 2 to 20 s | 4 s | none |

Both cases cost time and the run's GVT, as any loss of etcd does. No choice of waits could cure them, so
[the rules that held those waits were removed](keeping-members.md).

## The first long campaign with allotments

At `d7b6a85`, 14 of 100,000 seeds failed. Twelve were [two errors of the checker](replaced-tests.md#after-the-first-long-campaign-with-allotments).
The other two are the first below. The third was met while a kept case was being varied, and the last two came in the next 40,000 seeds.
None gave a wrong row or a GVT that fell. Each is kept as a case that failed before its mend.

**Sick machines were taken in for room** (seed 60,068,005, `one-worker-lacks-room-beside-idle-machines`). A run that lacks room asks for one machine more
than it had, even a sick one. This run had been given fewer workers than machines, so it lacked workers and not machines. It took in two whose workers died,
and stopped for repeated failures. A run that left machines idle now asks for no more, and stops for lack of room.

**A queued run waited behind slow repairs** (seed 60,099,032, `queued-run-waits-behind-many-repairs`). A run whose last checkpoint is found on too few disks is
listed as queued until it is repaired. Its first repair failed, which put it behind 33 others. Repairs come only once a second beside a run at work, and the queued run
was counted as one. Only started runs count now.

**A manifest landed after the census** (`manifest-waits-for-a-hung-disk`). A disk hung with a run's first manifest unwritten. The run finished on the other two
disks, which were then lost with the record. The new census heard all three machines and was complete. When the write landed a minute later, lists omitted a run that a
disk had, until the next heartbeat. A heartbeat now names the runs whose manifests are being written, and a machine is unheard while the record lacks one of those.

**A tombstone was spread before the register had it** (seed 61,018,566, `late-tombstone-while-the-register-fails`). Old disks had brought a deleted run back, and
a machine with its tombstone returned while the register was failing. The coordinator passed the tombstone to the other disks at once, though the register still
listed the run. It now waits for the register, as it does for a new deletion. The agent's set and the coordinator's differ meanwhile, so an agent
no longer sends the same page again at once.

**An old disk shrank an allotment** (seed 61,028,322, `old-disk-shows-a-smaller-allotment`). A new coordinator reads a run's allotment from its latest manifest.
A disk from before a blackout had a higher epoch than the new record had yet given the run. Manifests of the present record now count first.

**Still open.** Three of the next 100,000 seeds fail at `540d101`. In 62,046,980 an enrolment waits 16 s for a hung disk, and then stops the run on the strength of
another machine's old inventory, though that machine's disk has had room again for 13 s. Seeds 62,074,660 and 62,086,984 are stalls whose causes are not yet known.

## Three seeds that are not yet mended

All three fail at `540d101`. In 62046980 a run stops for full disks on the word of an inventory that is 16 s old. In 62074660 and 62086984 the logs show earlier runs that lack pieces and try again and again, while the
watched run stays behind them. A started run keeps its allotment while it waits for pieces, which is the likely cause.
