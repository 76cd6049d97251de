# Five seeds of thirty thousand

**One is open.** The project's own campaign found them, from seed 9400000000 at `5bfc0b4b`. None had a wrong row. The first four are kept in `testing/simulator/cases`.

| seed | complaint | case | attempts of 16 that failed before |
|---|---|---|---:|
| 9400009407 | A finish is published with too few durable copies | `owed-checkpoint-is-copied-with-other-holders` | 10, with the new check |
| 9400015735 | A false stop | `abdication-falls-in-an-outage-of-the-register` | 2 |
| 9400002669 | A false stop | `reads-recover-while-an-enrolment-waits` | 2 |
| 9400003372 | The latest command is refused as overtaken | `unnamed-guest-brings-a-cancel` | 2 |
| 9400004559 | A run saves nothing for 40 s | Open | |

## One id stood for two manifests

A manifest can carry a checkpoint that it owes, with newer holders than that checkpoint's own file has. A repair that could open no epoch copied this version to a machine,
under the old id. Heartbeats name a manifest by its id, and give only the number of its copysets and those that the machine is in. So two of the three copysets of one version,
and one of the other, passed for all three. Faults had destroyed every copy of three parts, and the finish was restated as if it were whole.

Now a manifest is copied only as some disk has it: the checkpoint's own file, or else the one that owes it. The simulator checks each such copy against the first of its id.
Release 0.7 may have left two such versions, so a heartbeat also gives a hash of each manifest's copysets. Where the hashes differ, the coordinator does not add them up, and has the disks looked through.

Seeds 8420002784, 8420003070 and 8420002585, which independent testing drew at `5bfc0b4b`, are this bug too. With only that check added, each shows such a copy before it fails.
The first left parts on one copy, and the second restated a finish whose parts were lost. They are kept as `altered-manifest-hides-short-parts` and `altered-manifest-hides-lost-parts`.

## An abdication that nobody could take up

A coordinator gives way to an equal challenger only once. This one did so while the register was down, lost its office for that outage, and took it again itself.
It counted that as its turn, and stopped the run, though the challenger held the pieces. Now an abdication is no turn if the record still names the same process at its next claim.

## Inventories that were eleven seconds old

Reads failed on every machine during an enrolment, which a hung disk then held up past the run's patience. The run stopped for a piece that both holders could read again.
Heartbeats already count the files that a machine loses or regains. If that count has passed its inventory's, the run now has the same further 15 s as when a machine was left out.

## The checker was wrong about a cancel

A power cut left a cancel only on a guest that no disk named, so the new record's list seemed complete. A client resumed the run, the guest returned, and the resumption was refused.
That is right, since its client had not seen the cancel. The check knew of rivals only by time. It now also accepts a cancel from another record that this record has, and that the ticket did not quote.

## Rollbacks without end

This seed needs no fault. It has 20 LPs on four workers and three cores, with `--pacing off` and `--churn 1`. Its checkpoints come further and further apart, though GVT still advances.

| the same plan with no faults | simulated time | longest gap between cuts |
|---|---:|---:|
| As drawn | A fifth of the run in 26 s, when we gave up | 9.6 s |
| With no churn | 22 s | 2.1 s |
| With the default pacing | 4 s | 0.3 s |

Both switches are for experiments, and pacing is the cure. A test would take minutes, so there is none.

## A sixth, from 20,000 more

Seed 9500016086 showed [a deposed coordinator that doubted the record](deposed-coordinator-doubts-the-record.md).

## Five more, from 100,000

These were at `318c9a8d`, before the three mends above. Seed 9600045806 found two manifests with one id, and passes with them. The other four are two open bugs, each with a test in `testing/simulator/tests/sim/known_bugs.rs`.

- **9600033273 and 9600035288.** After the record is lost, a run is called finished once one disk has its last manifest and every piece is found. That rule is new, and ended a 503 that could last for ever.
  The checker demands that every host in reach has the manifest first, and we have left it so. Its check that every piece was held passes, and no GVT is named. [It has been mended since](finish-is-not-on-every-host.md).
- **9600001110 and 9600060171.** A submission is refused for want of room, and a cancel follows in the same instant. A disk then has an entry for the run that no record held. Both fail at `5bfc0b4b` too. [The checker was wrong](call-off-is-taken-for-an-unrecorded-change.md).
