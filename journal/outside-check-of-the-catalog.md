# The promises, checked from outside after the catalog

**The question.** The cluster now keeps its runs in a catalog, a results folder has one index, and the kernel runs events in batches. Do
[the promises](../docs/evidence/promises.md) still hold, and are the tests as strict? A model that wrote none of the engine's or the cluster's code made this check.

## What was added to the check

The [last one](outside-check-of-adoption.md) left out an object store, comparisons and the rules of the road. Each now has a story, and random ones. A storm can
have a failing store, or an upgrade in its middle. The sweep holds odd scenarios to another build, since a story's oracle shares the kernel's model code and would not see
both change together. The operations gained slips with folders, and cases aimed at the catalog.

## The results

The builds were development builds but for some of the first row, on five cores of a machine whose load was between 20 and 160.

| code | check | result |
|---|---|---|
| `540500d9` | `lost-301`, which had run out of time; 7 stories of the new kinds; 2 storms with bad disks and 1 with a store; 10 slips | Held |
| The catalog before it landed | 13 stories, 20 faults; 2 storms with bad disks and 2 with an upgrade; 12 operations | Held. The judge and four operations had to learn the new words of a stop after an upgrade |
| `84ca4dff`, with the index | 11 stories, 64 faults; 12 slips, in six of which the command is killed again and again | Held |
| `42f83a2a`, with the catalog | 2 storms with bad disks and 1 with a store; 44 operations; 75 reproducers of older bugs | **Two bugs**, below. Four reproducers could not bring their case about |
| `5c2b5437` and the batched kernel | 2 random stories, 20 faults; a sweep of 40 scenarios, after at least 69 on an earlier form | Held |
| `a749ca6a` | 11 stories, 19 faults; a storm with bad disks and one with an upgrade; 7 operations; both bugs' cases | Held |

No row was wrong, no GVT went back, and nothing saved was lost. Random faults found neither bug: one came of reading the guarantees' diff, and one of an old reproducer.

1. **An acknowledged run was denied.** With an operator's etcd, unlisted machines could take a run alone. When that etcd was then wiped and the hosts came back first, the list
   was called complete without the run, and its id got 404. A listed host must again have every run (`ccbe00a4`).
2. **A finished run could not be read**, if the power failed before any catalog had its finish and fewer machines than copies came back. The project's own test passed by
   luck of timing. Two disks that show the last manifest now suffice if no more are in reach (`e614b880`). A lone survivor still waits for a second machine.

Not checked: real machines, the main job's pinned digests under faults, clocks that are wrong, the policies' gains under churn, a large study's inputs, and the commands for calibration and for a day with a surprise.

Every variant of the example town's seven files, as spreadsheets and editors save them, gave the same result or a message that names the cause.

## The tests

**From `ca1633c` to `540500d9`.** The unit tests within source files were compared body by body. They lost only what tested mixed builds, the relays' own ports and the guessing of a disk's cluster.
`two_clusters.rs` had lost three cases, which are back in `returning_disks.rs`. A fourth cannot return. It demanded that a run which was deleted under other hosts keep its files when the
hosts are changed back, and that deletion now rightly holds.

**Since then, these ask less.**

| test | what it lost |
|---|---|
| The kept cases `found-finish-is-cut-off`, `last-manifest-is-on-another-build-3` and `cancel-after-a-finish-that-was-undone` | Their situations, which 50 to 90 attempts each no longer brought about. The first two have siblings that still do |
| `test_traffic_that_the_last_release_left_unfinished_is_resumed`, for studies | `verify` of the whole study now exits with 1, since another build made its first runs. The test verifies `final`, and demands that refusal. Nobody else has read this change |
| `failures_that_are_forgotten_shorten_no_interval` | It expected the shortest interval, and now expects the 1,111 ms that the rule gives |
| `changed_hosts.rs` and `releases.rs` | A late disk need only know of a run, and a release's queued run waits for `resume`. Both follow from the design |

The comparison that is killed between the halves of an iteration was for a while replaced by an edited record, and is back.
