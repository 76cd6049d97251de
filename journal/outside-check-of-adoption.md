# The promises, checked from outside after `adopt`

**The question.** Since `ca1633c`, agents no longer guess whose a disk is, a cluster runs one build, and relays dial the agent's own port.
Do the promises still hold, and are the tests as strict as they were? A model that wrote none of the product's changes made this check.

## The method

The promises are those of [guarantees.md](../docs/reference/guarantees.md), numbered as in [promises-checked](promises-checked.md). Clients record what they
send and get back, and the record is held against a sequential run. The builds were the tests' own, on a machine of 32 cores whose load was between 50 and 150.

| check | what befalls the cluster | promises |
|---|---|---|
| `check.py`, all 25 stories and four random ones | Kills, pauses, partitions, power cuts, and old, empty, damaged and full disks, during runs and a study | Exact rows, saved results, order, the GVT, true stops, repair, the queue, a study's digest |
| `storm.py --disks`, which is new | Overlapping faults while four owners submit, cancel, resume and delete. One disk keeps coming back old or empty | G1 to G3, G15 to G17, G26, G28 to G34, G37, H6, H15, H16 |
| `testing/operations`, which is new: 54 cases | Upgrades from a real `ca1633c`, changes of hosts, foreign and unlabelled disks, two clusters on one etcd, `delete`, the readers' token. Many have a finished, an unfinished, a queued, a cancelled and a deleted run, and a host that missed the deletion | G14, G26 to G30, C22, F1, F3 |

Not checked here: real machines, S3 under faults, the balancer's promises, comparisons under faults, and the main job.

## The results

| commit | check | size | result |
|---|---|---|---|
| `ae398cd8` | 25 stories | 81 faults, 253 million rows | Held |
| | 4 random stories | 25 faults, 137 million rows | `seed-202` failed, by a mistake in the rig |
| | 6 storms | 346 runs, 2,001 commands, 186 faults, 54 of them disks | Held |
| `1914e090` | 25 stories | 81 faults, 261 million rows | Held |
| | 4 random stories | 33 faults, 210 million rows | `lost-301` ran out of time |
| | 6 storms | 327 runs, 1,975 commands, 186 faults, 53 of them disks | Held |
| | Operations | 54 cases | Held |
| `4d906bd6` | 2 storms | 124 runs, 636 commands, 53 faults, 17 of them disks | Held |
| | Operations | 54 cases | Held |
| `b1f43f47` | 5 stories | 20 faults, 60 million rows | Held |
| | 3 shorter storms | 84 runs, 648 commands, 57 faults, 17 of them disks | Held |
| | Operations | 54 cases | Held |

No row was wrong, and no GVT went back.

- **`seed-202`** waited for a first part of the first table by name, which in a traffic run has only one, at the end. So it destroyed a finished run, which rightly stopped
  and said so. The rig now takes the largest table, and the story then held.
- **`lost-301`** had reached 97% of its run, at a steady pace, when its 180 s were up. The load was near 150. It was not run again, so its last 3% are unproved.

The first pass of the operations, on the first build that had `adopt`, found three bugs. All are mended.

1. A spare stood in for a host, and the hosts were then changed back. The list was called complete, yet it had a deleted run and lacked three acknowledged ones (`18f30026`).
2. The same with an operator's etcd shut the cluster out of its record for good (`18f30026`).
3. Each agent was once started with only itself as `--hosts`. Adopting all the disks back revived a deleted run (`ec325a80`).

Two things remain, and lose nothing. While a cluster is down, another with the same `--etcd-name` can take its record, if it has copies of its disks or the record is
`ca1633c`'s. The first then needs a name of its own, as its message says. And after an upgrade an unfinished run needs a plain `resume`.

## The tests that were restored

- The excuses for starved machines are gone ([quick-tests](quick-tests.md)), and only tests that freeze workers have debugged agents.
- The reproducers of the summary behind old disks and of the large city's bottlenecks are tests again. The report of a run that is catching up has its first test. The first and the last were seen to fail without their fixes.
- A cancel may outdo a resumption only if no manifest of that record knew of it. Seeds 1 to 6,000 pass with that.
- Another user's wait needed no new check: while it lasts a seed cannot end, so "the cluster is stuck" bounds it.
- A bug is planted just outside each of the checker's excuses, apart from those about other builds. They were run at `ae398cd8`, with that stricter rule.

| planted bug | caught by |
|---|---|
| `stop-at-a-third-failure` | Seed 114 |
| `pass-over-an-earlier-records-checkpoint` | Seed 333 |
| `name-the-old-holders` | Seed 2 |
| `tidy-the-recorded-manifest` | Seed 3 |
| `forget-a-resumption-with-its-record` | Seed 187 |
| `wait-without-copying` | One kept case. No random seed caught it in 400 s |
| `start-from-the-latest-epoch`, again with one failure allowed | Seed 12 |

## The tests that changed, from `ca1633c` to `74305570`

The changes that remove or alter lines were read, except that `two_clusters.rs`, which was rewritten, and the unit tests within source files were compared by their tests' names.

**These ask less.**

| test | what it lost |
|---|---|
| The checker's `judge_stop` | It excuses any stop for a shortage by a coordinator of another build, and no longer asks that the usual build take office. Two planted bugs, four tests and a mark in one case's path went too. The promise about mixed builds was withdrawn with them |
| `two_machines_relays_cannot_be_reached` | Its victims were 1 and 3, and are 1 and 2. The fault is harsher now, but no scripted test filters both holders of a piece |
| The comparison in `testing/browser/test_study.py` | Its default options. It now sets `queues.stuck=1h`, since its queues would otherwise count as gridlock and get no verdict |
| `files_from_spreadsheets_are_read` | Its id in Latin-1. Such ids are now refused, as the changelog says |
| The slow coordinator's known bug | It shows at attempt 3,722, and no longer at 0 |

**These tested what no longer exists:** guessing whose an unlabelled disk is, brought runs, records that leave out cancels for other builds, relays' own ports, refusals of format 0,
notes that tolls and bans are unused, and carrying on by the earlier method of a study. The old reproducer `new-disk-passes-for-one-at-home` fails for that reason: an unlabelled disk now keeps its files.

**The rest are as strict or stricter.** The closures' studies must now converge, within 2% and not 25%.

The tolerance of the tolled road in `road_rules.rs` was widened from 6 trips to 10 and then to 12, when the product gave 527 for 537. The test was right. At `b1f43f47` the product gives 537 under three seeds, and the tolerance is 6 again.
