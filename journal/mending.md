# How are kept runs repaired without an epoch each, and when may a copy be freed?

## The problem

[A repair was a job with no workers](repair.md). For each kept run it claimed an epoch in etcd, had some five machines sync that epoch and take an inventory, fetched the manifest, and only then copied. Eight went on at once.

- With 3,000 kept runs on 8 agents, `211d5a8e` took 44 s to drain a machine, and left parts on one copy for 20 s beside a run.
- An inventory waits for every disk in it, so one slow disk held up all eight.
- A machine that returned kept its copies for good. One reboot of each of ten machines took a part from 2 copies to 4.
- A drain beside 30 lost runs never ended while another machine restarted every ten seconds, since any change forgot every search.

## The options

These were weighed by reading.

| option | why not |
|---|---|
| Copy, and leave the manifests alone | Readers, `salvage` and the scrub all find a piece by its manifest |
| Let the catalog say which machine has replaced which | No manifest would be written, which is the only design that is free of the number of runs. But every reader and every checker would need the table |
| The coordinator fetches each manifest, and sends out the new one | A year of nights on 600 machines is 219,000 copies of a manifest through one link |
| **Send only the change, and let each holder restate its own copy** | Built |

## The choice

Heartbeats already say who has each group's pieces, so no inventory is needed while every group has a holder. The new holders fetch the pieces, then all holders write the restated manifest, and then the record takes it.
All runs that are due share one claim of an epoch's number. Each pair of machines has its own line of orders. Whatever is not so plain, or has failed, gets a *survey*, which is the old epoch among all machines.
A survey's finding now stands for as long as its copies do, and surveys are not spaced out during a drain.

**Freeing does not trust the coordinator.** Its order only names the manifest. The machine asks each holder to read the pieces from the device, and removes its own only if it has vouched for them to nobody since it began.
Of any machines that free one piece, the one that began last therefore has witnesses that keep theirs. A heartbeat would not do as proof: it may be late, and knows nothing of decay.

## What went wrong

- **The first form freed by the coordinator's wish for the record, before the register held it.** The simulator's check of removals found that in seed 74. It is now the planted bug `free-by-an-unrecorded-manifest`.
- **A machine could be chosen before it had said what it holds,** and its further checkpoint was passed over (seed 758). That is now checked again before the record is changed.
- **A slow disk still holds up others' parts.** In `slow-disk-holds-up-the-repair-of-others-parts`, 297 of 414 parts had one copy after 15 s. We blamed one errand that fetched from a slow source and a fast one, and gave each source its own. Then it was 250 of 385. By reading, that fault slows syncs too, and the slow machine is chosen as the new holder. The cure would be to choose by the heartbeats' `write_time`, and to choose again if that rises. [That guess was wrong too](bugs/slow-disk-holds-up-repairs.md).
- **To free an adopted run's links would have made `adopt` and `drain` ask for them again.** That was found by reading. They stay while the old folder does.
- The first test of decay before a freeing passed with the proof taken out, because the copies had gone before the blow fell. The planted bugs showed that.

## A proof expires

This design has been [replaced](freeing.md).

An agent was paused for 6 s while it freed copies, and a holder was wiped meanwhile. On waking it went on, which left one copy for 5 s. The checker had allowed that: it counted a robbed holder for as long as the errand lasted.

| option | why not |
|---|---|
| The agent looks at its clock before it hands out the removal | The pause may as well fall later, while the task waits or tidies |
| Give up the errand when its proof is late | Large pieces take longer than that to read, and would never be freed |
| Set the pieces aside, prove them again, and then remove them | The last step can be paused too |
| **The task reads the clock before each removal, and what is left is asked about again** | Built |

A proof lasts a second from the question. A *renewal* only lists the holder's files, so it is quick, and leaves decay since the reading to the scrub. What remains is a holder that is lost within that second,
a pause between the clock and one removal, and a suspended machine whose clock stands still. The cluster is then where it would be had the holder been lost just after the removal.

No protocol closes that second. Whatever the last message was, the holder can be lost just after it, and its asker then sees what it would if the holder were well. To keep the
surplus for longer only moves the second. So `a_piece_whose_holder_is_lost_just_after_its_proof_gets_its_copies_again` aims a wiped disk or a destroyed machine between a proof and its removal,
counts the seeds in which the piece was left short, and holds the repair to the same time as after any loss. One loss never takes the last copy, since `--copies` others gave proof.

The checker held the scenario only to `--copies`, and did not look at zones. Once it demanded the three spare copies, 13 of the first 172 seeds failed, since the agent went by `--copies` too.
The check of zones then failed 5 seeds of 2,000. A machine that was sick or kept restarting was left out of the manifest, and freed the only copy in its zone. A proof now says where its giver is, and the asker compares.
It also let a restatement's own keepers stand for the machines in reach. It now adds every sound machine, unless the coordinator is itself disturbed.

## Whether the checks can fail

`world/surplus.rs` judges each removal by the simulated disks. About a third of all seeds free something.

| planted bug | caught by |
|---|---|
| `free-without-proof`, `prove-without-reading` | `no_copy_is_freed_for_one_that_has_just_vanished_or_decayed` |
| `free-on-a-stale-proof` | `no_copy_is_freed_on_a_proof_that_has_outlasted_a_pause_and_a_holder` |
| `free-the-scenarios-spare-copies` | seed 3 |
| `free-the-last-copy-in-a-zone` | seed 235 |
| `free-by-an-unrecorded-manifest` | seed 74 |
| `name-a-holder-without-its-pieces` | seed 18 |
| `free-what-was-vouched-for` | The agent's own test. The simulator was not tried on it |

## What it costs

The engine grew by about 1,950 lines with its tests, where it should have shrunk. Surveys still need all of the epoch's code, and only the narrow repair went.
Each run that had files on a lost machine still gets a new manifest, so the time until the cluster is in order grows with the runs, though the copies come first. [The figures](../docs/evidence/performance.md#kept-runs) are with the other measurements.
