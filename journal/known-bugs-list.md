# How can there be one true list of open bugs?

## The problem

At `5bfc0b4b` the documents said that every open bug was on one list, with a test. A reading of the journal, the evidence and the limits found 84 admitted faults, most of them on no list.
Several wrong answers stood among the limits, where they read as choices. Independent testing then added about 180 reproducers.

## The options

| option | why not |
|---|---|
| A short list in the README, and the whole one in `docs/known-issues.md` | That was the state before. The short list named none of the losses, and the two drifted apart |
| A line for each bug | About 200 lines before this round's fixes, and the worst were lost among them |
| Port each reproducer to the project's own rigs | A port can change what it shows, and most are to be deleted soon |
| **A line for each cause in the README, with a link to each test, and the reproducers as they were written** | Chosen. `documents.rs` holds the links and the tests to each other |

A limit is now only what was designed so, or has been shown impossible. CI runs the reproducers that are quick and depend on no timing. Those that start clusters are mostly run by hand, since one chance failure would refuse a sound change.

## What became of each admitted fault

"Listed" means a line in [the known issues](../README.md#known-issues) with no test. Those were found by reading, unless the row says otherwise.

### Lost or endangered data

| fault | now |
|---|---|
| `adopt` deletes a run whose finished folder was resumed | [Mended](bugs/known-k1-adopt-deletes-a-run-that-was-resumed.md) |
| A surplus copy is freed on a proof of one second, whose clock does not count suspension, and whose renewal does not read the file. It was argued that no freeing can be safe | [Mended](bugs/old-proof-frees-the-last-copy.md), so the argument was wrong |
| Above 300 machines a loss goes unseen for 4 s | Open, with a test |
| A disk that turns slow after a repair has chosen it sets that repair's pace | Listed |
| A run that waits for a lost piece copies no other that takes over 3 s. A manifest that takes over 20 s to cross a link shows no progress. A piece that takes 40 s to read meets the time limit | Listed |
| Two copies on one physical disk, or in one `--store`, count as two | Open, with a new reproducer. It is documented, but the second promise speaks of two machines |
| The test of a folder that vanishes under a living agent failed once | Mended in `95dd9422`. A lost manifest had counted as a bad file for good |
| A repair may replace the parts of two runs that `9ef12375` had mixed | Listed |

### Wrong answers

| fault | now |
|---|---|
| A project's table at another scale, with fractions, or on a calibrated study | [Mended](bugs/projects-table-is-read-at-another-scale.md) |
| Two small verdicts at full size disagree with a check | Listed. An independent routing supports the verdicts, and finds the check's margin too narrow |
| A region leaves far queues as they were, and may count a far signal's red twice | [An audit](region-audit.md) now drives the region's routes among all the trips, which would show either. What it cannot see is listed |
| An effect can drift out of its interval | Listed. After ten iterations a closure in Chicago Sketch cost 810 hours for a true 1,680 |
| A study's margin misses in one of nine grids. Its level hours can be wrong by about its gap | Listed, as measured |
| A verdict on clones can miss a short rush, and the range of an expanded list missed once in 64 trials | Listed, as measured |
| A 2% sample finds 120 hours of delay for 290 | Open. Its reproducer is back |
| Calibration fails to halve the held-out error in three trials of ten | Listed. That it cannot find errors of single pairs of zones is a limit |
| Delay is 23% to 48% under SUMO's | Listed, as measured |
| A journey time in `validate` averages a link's turns, and one in twenty is out by 19% with signal plans | Listed |
| A link that first jams is overfilled once by vehicles that serve a penalty. Drivers who wait out a ban hold up nobody, and are left out of the gap. A narrow link that is no surprise can draw a crowd of informed drivers | Listed |
| Means over five minutes show a gap at a closure's edge that no driver could claim | Listed, with the studies that do not settle |
| A study's time left is far out | Listed, as measured |
| A study that has not settled exits with 0 | A limit, since it was so designed, and `--require-settled` changes it |
| An hour's count beside its halves, and a draft that ignores repeated headings | The first is [mended](bugs/hours-count-beside-its-halves-is-counted-twice.md), and the second has a new reproducer |
| Sums, classes and columns with unknown names are misread. It was argued that this cannot be detected | Mended, so the argument was wrong: see [sums](bugs/sum-with-an-unknown-name-is-added-to-its-parts.md), [classes](bugs/unknown-class-that-is-no-vehicle-is-driven.md) and [columns](bugs/further-column-of-trips-is-dropped.md) |
| A toll in a currency that no file names is weighed at 20 an hour | Open, with a new reproducer |
| A table of over 50 million trips is judged for missing routes by its sample. ActivitySim's micro-zones are not looked up | The first is listed, and the second goes with the reproducer of `otaz` and `dtaz` |
| The whole city's day with informed drivers was never set against a sequential run | No bug is known. Cities of up to 250,000 intersections agree |
| An edit after the fifth host can split etcd. A host that is removed in an upgrade is not awaited | Each has a reproducer |
| A stale ticket passes for current once in four thousand million times | Listed |
| With neither a checksum nor a fingerprint left, `resume` passes damaged inputs, which only `verify` finds | Listed |
| A store that answers 500 is said to have no room. A small run's `cpu_s` may count others' work | Both were settled in `1360b38a`. The message now passes on what the disks report, and [no time counts twice](stretches.md#memory-and-disk) |
| Machines trust each other, any holder of the token can delete any run, and agents follow symbolic links | Limits, all by design |

### Hangs and stops

| fault | now |
|---|---|
| A finished run that two machines adopted answered 503 | [Mended](bugs/finish-awaits-a-machine-that-never-comes.md). One form is listed: fewer machines than copies, a piece of the last checkpoint out of reach, and an earlier checkpoint whole |
| A pause and a restart lose etcd's record, and so does a host's return after a declaration. It was argued that no design can mend the first | Open, with tests. The argument holds only while the third host is away |
| A mixture of builds, or a firewall before both holders, stops a run | Open, with tests |
| Fifty agents on one core finish no run | Open, with a reproducer |
| A busy worker is taken for a stuck one | [Mended](bugs/busy-worker-is-taken-for-stuck.md) for declared work. Further forms were found, and have reproducers |
| A stretch's estimate of its memory left out the network | [Mended](stretches.md#memory-and-disk) |
| A worker that has undone all its speculation stops the run for seconds | Listed |
| Fast churn with slow events crawls | Listed |
| A slow coordinator distrusts sound spares | Open, with a test |
| A slow boot stops runs | It has reproducers |
| An upload at under 10 kB/s fails | Listed |
| Skims that take longer than the deadline never finish | Open, with a new reproducer |
| Some studies never settle. A comparison on a study that was cut short, or with elastic demand, can get no verdict. The guard for far queues raised false alarms | Listed: see [settling](../docs/evidence/settling.md) and [responding demand](responding-demand.md). The guard has been [replaced](region-audit.md) |
| A large study of another shape may end in gridlock | Listed |
| A damaged `base/run.json` defeats `--recompute` | Open, with a reproducer |
| A declaration of dead hosts can be forgotten in a restart | Probably mended, since the catalog records declarations. No test restarts with dead listed hosts |
| A pause of 0.4 s is taken for a loss. With 600 agents the main job is four times as slow, and has needless recoveries | The first is a limit, and the second is listed |
| A list of runs once stalled for 90 s, and an agent was once found dead after a pause | Listed as rare. Neither has been seen since `ca1633c` |
| A ranking on 100 machines stopped as its coordinator kept changing | [Probably mended](storms.md), and guarded by the simulator |
| A `cancel` can lose a race with a local `resume` that is starting | Listed as rare. It now tries once more, which has no test |
| The clients of `211d5a8e` cannot read `deleted_there` in a list of foreign runs | Listed as rare |

### Other broken promises

| fault | now |
|---|---|
| Kept runs, and a study's graph, are in no budget | Open, with reproducers |
| The test of an agent's memory on the way to an object store failed once | Mended in `95dd9422`, which reads a file store directly |
| A superseded worker stays paused for a minute. A ranking keeps tens of GB of routes | The first is listed, and the second is a limit |
| An acknowledged resumption is undone by a cancel that only an unheard disk has | It has a reproducer |
| A deleted run can stay or come back after `adopt`: if `--keep` deleted it, if the order of its commands is unknown, or from its thousandth command on | Listed. That a run takes 10,000 commands is a limit |
| `verify` takes the runs of an earlier release's study as given | Listed |
| The balancer misses five of its six aims on a cluster | Listed, as measured |
| The list of open bugs was not the one list | Mended by this change |
| The campaigns in the evidence are older than the code | No bug of the program. [Each result](../docs/evidence/fault-tests.md#the-latest-results) names its commit |
| After a power cut that destroys a piece's holders, its run is shown as finished until they are retired | Open, with a new reproducer |
| A stopped run's stream ends at the first piece that is out of reach, and after a lost record fewer rows may be on offer for a time | Limits. A stream may have no gaps, and a cluster offers only what it can prove to be saved |
| Backups that predate other machines, a wrong `--dead`, no GVT after a power cut, and no stop without a majority of etcd | [No design can mend them](../docs/known-issues.md#what-no-design-can-mend), and each has a reproducer. The third follows from our own rule that any disk may be an old one |
| A deadlocked worker stalls a run until `--worker-timeout` | A limit, since only time can tell it from one that waits |

## From a review of the design

These have no reproducer unless the row says so. The review's other findings have reproducers of their own.

| finding | now |
|---|---|
| A stretch runs the kernel with no audit, even under `verify` | [Mended](bugs/stretch-escapes-the-audit-and-the-oracle.md) |
| The remaking of lost tables takes any error that names an input for that input's loss, and holds the chain's lock meanwhile | Listed |
| `finish_adoption` takes a failed read for the absence of its note. `SavedFolder::progress` takes an unreadable catalog for an empty one. A failed deletion is reported as done | Mended, [the first two](bugs/removing-an-adopted-backup-loses-runs.md) and [the third](bugs/old-proof-frees-the-last-copy.md) |
| A study guesses an earlier build's method from which runs are on record, and the rules for combining options lie in four files | No bug was seen to come of either, so neither is listed |
| A project earns benefits after its life has ended, and TAG's rules take a residual value in silence | [Mended](sound-ratios.md). A reproducer of each showed it before, and passed afterwards |
| ActivitySim's half-hours are taken for hours, and a period with no trips gets skims of empty roads | Seen. Each has a new reproducer |
| TAG should take only the public budget's revenue off the costs, and US DOT discounts carbon at a lower rate | Listed. Both are from the reviewer's memory, since the full texts were not at hand |
| S3 refuses a single copy of over 5 GB, which `adopt` uses. A killed agent leaves unfinished uploads | Listed |
| The guide's systemd unit lacks `RestartPreventExitStatus=2`. Without control groups, an agent under Slurm takes the node's memory for its own | The first has a new reproducer, and the second is listed |

## Failing seeds

Seven of 20,000 fresh seeds failed at `5bfc0b4b`.

| seed | complaint | now |
|---|---|---|
| 8420002784, 8420003070, 8420002585 | A part has too few copies, or two manifests have one id | [Mended](bugs/five-seeds-of-thirty-thousand.md#one-id-stood-for-two-manifests) |
| 8420003834, 8420004127 | A machine has a change that no record has held | They still fail at `a25800d9`, with the complaint of a case that is already a known issue |
| 8420004043 | A run stops for a reason that is not so | Its case is a reproducer. CI does not run it, since any change to the protocols may move its path |
| 8420005978 | The latest command is refused as overtaken | Listed. Its ticket was read while the list of runs was incomplete. The seed now passes, but its captured case failed 1 attempt of 12 |

## Left by the fixes

The authors of this round's fixes named these, from reading.

| what is left | now |
|---|---|
| Zeros in a period that is given only as a number make a project's table cover all times of that class | Listed |
| With elastic demand, trips that a project connects are counted among the induced trips, under a warning | Listed |
| With `--project-demand`, `measure` leaves a zone empty if trips are added at a node that it shares | A limit, since an empty figure says that it is not known |
| The calibration's solver fitted each row | [Mended](tallying-counts.md#what-a-calibration-fits) |
| While half of the list of hosts is too sick to simulate, a run at work keeps near copies. A full host counts as down for the distance | Listed |
| Two commands with no known order merge as whole settings, so a priority can lose | Listed |
| A freed piece cannot be put back if its agent dies just after the removal | Listed |
| Two manifests that release 0.7 left under one id are not detected | Listed |

## Documents that contradicted each other

| one said | now |
|---|---|
| The changelog: a machine shares copies with at most three others | It says three groups of each size, as the guarantees do |
| The changelog: a slow disk holds up only its own pieces | It says the runs that have pieces on it |
| The guarantees: only `delete` and `--keep` remove a run, and never another cluster's | They also name `adopt`, which carries over a deletion of the same run |
| The reference of HTTP: each command may safely be repeated | It says that a repeat needs its ticket or lineage |
| The known issues: `resume` of a finished folder never reaches the cluster | That had been mended, and the sentence had gone |
| The architecture: cuts and pauses alone never lose the record | That sentence had gone too |

## Two finds of the crowd

The stage `crowd` broke two checks in one of three runs. Neither is traced, and both checks stand as they were.

- A coordinator that had been cut off from etcd for 0.16 s refused the resumption of a deleted run with 409, where 503 is promised.
- No manifest named a worker on a machine that had joined. The new spacing of copies may favour the listed hosts.

## Left by the second fixes

The second batch of fixes took most rows above off the list. Each has its file in [bugs](bugs/). These are what it left or found. [The list](bugs/list-omits-the-run-of-a-returning-guest.md) and [the finish](bugs/finish-is-not-on-every-host.md) have been mended since, and [the slow disk](bugs/repair-turns-late-from-a-slow-disk.md) in part. The rest have no test.

- **A disk that turns slow.** On crowded cores, 6 of 20 tries left 483 to 572 of 879 parts on a disk that turned slow after the repair chose it. Before the fix it was all 879. The cause is not traced. Looking again when a slow disk recovers did not help.
  `test_a_repair_turns_from_a_disk_that_proves_slow_once_it_has_been_chosen` demands that the repair turns at all, and counts as an expected failure if half the parts or more stay. A guess is that a disk counts as slow only against the median, which crowding raises.
- **A list that omits a run.** With the simulator's `owed_a_hearing` made strict, the kept case `guest-returns-under-an-unknown-record` fails just after a new term, though the record names the guest. That stricter check has not been merged, and the cause is not traced.
- **A former only voter.** Its set of voters is on its own disk, so a backup from the time when it was alone lets it found an etcd while it is cut off. This was found by reading.
- **Hosts after the fifth.** A disk of 0.6 notes only a hash of the first five hosts, so a later one that is removed in the upgrade is not missed.
- **A resumption in doubt** is protected by the record that took it. If etcd is lost again before the late cancel's disk is heard, the cancel wins. A deletion that is held up for an exact multiple of 1,024 reminders passes.
- **Readers.** An agent allows one connection for each 128 KiB of its memory, and answers take half as much again. 1,200 readers took an agent with 64 MiB to 141 MiB at `5bfc0b4b`, and that code is unchanged.
- **Kept runs** still take an agent several kB each. Refusing new runs would bound that, but would stop a night that works today on a machine with memory to spare. It was not built.
- **Tables that are refused:** a `Source:` or `(30 rows)` line below, times with a zone, pandas's durations and `unstack`, Excel's tabular pivot, costs as `$9,000,000` or `-`, counts by five minutes or ending at :59, and directions 1 and 2.
  Of 150 tables that a tester aimed at weak spots, those that were taken and wrong fell from 16 to 3, and wrong drafts from 26 to 11. Refusals with no working draft rose from 42 to 48.
- **`life_years`** on only the last row of a build over two years gave a ratio of 0.67 for 0.35.
- **A finish that some host lacks.** Seeds 7770000175 and 7770001884, of 4,000 fresh ones, fail as the known case does. The rest passed.

**What the batch cost the main job.** On 32 quiet cores, in the tests' build and alternately, it took 23.4 and 22.9 s, against 22.7 and 22.9 s before. That is 638 and 628 core-seconds against 617 twice. All four had the pinned digests.

## Four seeds that are not traced

None has a wrong row. The first three also fail at `7c27b665`. Other changes to the engine may hide any of them.

| seed | what goes wrong |
|---|---|
| 730098 | A disturbed coordinator stops a run for "no copy is left of the last manifest", though a sound machine that it does not hear has one |
| 8810001025 | A lone run is not given a guest, just after a new record's first coordinator takes office |
| 8810001508 | An agent still counts bad files once every run is whole |
| 500000003172 | Two runs' allotments overlap for no reason, when three restart together after a power cut. It has siblings, and may be new |

## A member of etcd that stalled after a snapshot

`a_member_that_cannot_reach_its_peers_is_kept_and_outlasts_a_pause_of_one` failed once in a whole run of the tests. One member had been cut off for 65 s, and another was paused as it came back.
Its disk shows that it got the leader's snapshot, but the two then made no write in 90 s. The test passed 24 times of 24 afterwards, each within 4 s of the member's return. The cause is not traced, and the test is unchanged.
