# What the black-box check let pass

A reader who had written neither the system nor the check went through [the promises](fault-campaigns.md#which-check-tests-which-promise),
and then through every line of the judge, asking of each what a wrong cluster could get away with.

## The excuses

Most had one form: the judge took the cluster's word that a limit of some promise applied. The rule is now that only the rig may say so.

| the judge allowed | it now demands |
|---|---|
| A null GVT after any fault at all | That the rig has seen most of etcd's members dead, or has wiped the operator's etcd |
| Any count of rows while the GVT was null, and any order | That all tables are cut at one time, and that no client is offered fewer rows than another was under the same record, short of `--recompute`. Those rows count as saved in the other promises too |
| 410, or a status without tables, if the reason had the word "manifest" | That `salvage` of the machines that were up finds no manifest as far on. The story `manifest` brings the case about, which before only one seed had met |
| Any reason for a stop, except in the first summary; and any reason at all for full disks | The expected names, from every client |
| A forgotten cancel, which passed for one that came too late and was played again | That nobody sees the run running after the acknowledgement |
| A stopped run that ran again, if some earlier `resume` had still been following it | A `resume` that began after the stop |
| Parts on one machine after any stop but two, a cancel among them | That the rig has taken every copy of something |
| A list that left out runs, whenever it called itself incomplete | That the record was lost since the last complete list |
| No answer from a lone machine. The client gave up after 4 or 5 s, before the agent did | 503 or 410 |
| Any rows from a small run, if no other had the same seed | The sequential run's |
| Any failure of `resume` that mentioned a stray file | Exit code 0 and a mended folder, as is documented |
| Any failure of `status`, of a list or of a download | Exit code 3, 503 or no answer |
| A panic or a failed audit, since the run recovers | That no agent's log has one |
| Copies that were counted by fetching them, which itself starts a repair | In the new stories, files on the disks |

We thought of asking `GET /lineage` whether the record had been lost. But a cluster that formed a new etcd needlessly would then have
excused itself, so the rig counts etcd's processes.

Two of the new demands went beyond the promises, and were cut back after the first pass. A run that is catching up does go back to its start
on `--recompute`, as is documented. And a run that only a late disk knew of was listed behind one that had been submitted meanwhile. Without
clocks nothing can order those two, so guarantees.md now says so, and the judge leaves out that one pair.

## The timeouts

`earlier` once timed out, and it and `memory` had once passed only on a rerun. Both were played again at `d2a2f1a`, on cores that were
overloaded on purpose, and both timed out.

| story | the load | when it gave up | checkpoints until then | longest gap between two |
|---|---|---:|---:|---:|
| `earlier` | Four cores, shared with `memory` and a compiler | 67% of the rows, at an even pace | 317 | 3.2 s |
| `memory` | One core, shared with `earlier` and more | 62% | 94 | 22 s, over its stop |

Nothing had hung. The second run of `earlier` had 398,349 events of 0.8 ms, which is 319 s of one core, and had to end within 180 s. So the
story was a speed test that needed 1.8 cores throughout, while the check gave a story one on a small machine. `memory` needs 75 s of one core, and had
been played with six other stories on four.

We could have called a wait a hang only when nothing advances. That lengthens every limit, and would pass a run that crawls. So the limit stays,
and the causes are gone instead. The check refuses more stories at once than there are cores. And the slow run in `earlier` served only to outlast
a repair, so one that never ends now does that, while an ordinary run goes through the same power cut and must finish. A repair that waits for
the long run used to fail the story only if it waited long enough, and now always does.

## The submission that waited

`52cde2d` made `many-runs` read thirty runs after the power cut before it submitted another. It hid no bug. The old code forgot its newest run only if the
record had been filled first, and the story was aimed at that. But it did drop the case of a submission that meets a record still being filled.
The story now has both, after a power cut each.

## Each new story can fail

| story | code | what the judge saw |
|---|---|---|
| `zones` | `b9e9477` | Parts were still in one zone after 180 s. When that zone was lost, the finished run stopped for want of 11 of them |
| `vanished` | `b9e9477` | The part had one copy after 180 s |
| `restarts` | `b9e9477` | 31 of the forty runs had one copy after 180 s |
| `relays` | `d2a2f1a` | "The channel broke" in 10 runs of 50, against none of 50 since `88d6fae` |
| `deletion`, `queue` | Planted bugs | [The record](fault-campaigns.md#the-first-check) lists them |

`relays` passed the old code at first, in 50 runs of 50. We had guessed that the paused agent's own relay was the one without the ports. But
that relay is paused too. The relays at risk are those *below* the paused agent in the tree, so it must be one of the first hosts, and there must be more than
16. With 20 machines it was still 0 of 10, so the story has 25. It is played by itself: beside other stories a healthy machine got under a tenth of a
core, and was rightly left out as sick.

## A finished run ran again, again

The first pass of the stricter check failed `ids`, by a promise that it had always judged. After a power cut one disk had a finished run's last
manifest, but not all its pieces. Since `cf0c1e1` such a run catches up like any other. So clients who had seen it finished were told that it was running.
Worse, two such runs took both places in the queue, and a new run waited 30 s, until they had used up their patience and stopped. Forty would have held the
queue for ten minutes. This was [the first bug](black-box-check.md#what-it-found-in-the-new-code) that these stories ever found, and the simulator does not look for it.

The old cure was a state of its own for such a run, and it named a GVT whose pieces were short. We did not bring it back. A queued run is repaired
anyway, and that repair finishes it, or takes it back to an earlier checkpoint, or stops it. So the queue now merely passes over a run whose
checkpoint is its last, and agents answer 503 for it. The list of runs shows it as queued meanwhile, since a 503 there would hide all the others.

## A manifest that was called lost too soon

Seed 302 then met the case that the word "manifest" had been guarding. Just after a cancel, one agent answered as if the run's manifest were lost, on a cluster
with every machine up. It had read the record, and before it looked for the manifest that the record named, the cancel had been saved in a new one
and the old tidied away. A reader of parts or rows would have got 410 with saved rows still to come. The agent now reads the record once more, and
calls the manifest lost only if the record still names it. `late_answers.rs` holds back etcd's answer to one agent, and failed at its first try before.

Seed 303 showed a mistake in one of the new demands. A `resume` that ended at the next stop was asked for the names of the stop before.

## A stop that offered rows which were gone

In seed 306 every holder of a part was wiped, which took etcd too. The run was recomputed from its start, and was cancelled after 4,993 rows. The cancel was
saved with the *furthest* manifest on the disks, the one whose pieces were gone. So the status claimed 64,980 rows, and `resume` took them back again. No row
was wrong. A stopped run now keeps a whole checkpoint if that is as far on as the one that its clients are being given.

The same seed showed the judge asking for more than is promised, in two ways. **Both were changed after the story had failed, by the author of the check's
other changes, and a second reader has since narrowed them.**

- A new record first offers the furthest checkpoint that it has found, and 0.15 s later the run went back to the furthest whole one. A part that was listed in
  that moment then gave 404. We took guarantees.md to allow both, which was [wrong](replaced-tests.md#the-narrowed-exemptions), so the two new demands left out that first offer. It would be better if agents answered
  503 until an epoch has looked, but that would withhold saved rows for as long as a run waits for machines.
- A cancel was held to every row that clients had ever been told of, though the rig had destroyed some and they were not yet recomputed. After
  `--recompute` of a run that is catching up, it is now held to the rows that clients have been told of since.
