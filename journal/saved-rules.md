# A run names its rules

## The problem

A saved run did not say by which rules it was made, and its state belonged to one binary. Commands guessed the rules by trial, in twelve files,
and agents did not guess at all. So any change to the traffic model would have made right results fail `verify`. Three readers had also been
dropped, so imports and disks of the first two releases were refused. No sample held a study, an import or a cluster's disks, which is how that went unseen.

## Where the version lives

| option | finding |
|---|---|
| An override, `queues.edition=N`, added to each new run | It suits one model only, and changes the scenario's fingerprint. The checks that a study's run is its own compare lists of overrides |
| A field of `ModelSpec` | Specs are compared for equality, so every old manifest would have stopped fitting its model |
| A field of `Scenario` | Chosen. It reaches `run.json`, `chain.json`, the agents and every run of a chain with no more code |

An `Option` was our first thought, and is wrong: a scenario that was just loaded wants the latest rules, and one that was saved with no number wants those of
`ca1633c`. So there are three cases. The field is left out of the fingerprint, so that `salvage` can fill it in from the manifest.

## How agents find the rules of a run that noted none

We first meant to let workers try one edition after another, since a recomputation is checked against the saved checkpoint anyway. But a run that is catching up
serves the rows of each new checkpoint, and a tail is compared only at the end. Rows of the wrong edition would have been served meanwhile. So this was not built.

Telling the release from the fields of its manifest fails too: `ca1633c` restates an older manifest with all its own fields.

So the builder process runs the sequential engine for as many events as the checkpoint has, under each edition that could differ, and compares the event digest.
The answer goes into the next manifest. That is limited to 30 million events, and is not done where no edition could differ, as in the main job.

## The state

The base of an epoch is chosen before the model is built, and only the model knows its state's version. Giving every agent a list of versions would have meant a new
kind of catalog. Instead the base is chosen hopefully, and again once the model is there, which the job's loop already did.

The default is no version, and so one build only, since a modeller who changes a struct will not think of it. At first all traffic declared one. That was wrong: it
covered the routes of a study's loadings and of a user's own `Network`, which no stored sample guards. The sizes of the types are hashed in as a second guard.

A plain `resume` recomputes state that it cannot load. That is safe with no option, because a cut is forced at the old checkpoint's time, where rows and events must agree.

## Format 0

Its parts end at checkpoints, and today's have fixed sizes. Cutting them anew needs all of a run's parts, and a disk has only some. So a finished run keeps its parts,
under a translated manifest, and an unfinished one is finished in its folder by the sequential engine.

We expected two more editions, one for each of the first releases. One was enough: edition 0 gives the digests of both, on the samples and on MATSim imports of 6,000 trips
with incidents, samples and a late start. It is three conditions in the model. Version 2 of `network.bin` also placed a circle by shares of the map.

## The samples

Each release's own build wrote one archive of about 400 kB. Old tests had edited this build's output to stand for an earlier one's. The real thing showed at once that `resume`
changed the digest of a finished comparison of `d2a2f1a`. The first sample of state held imports of the present build, and broke within twenty minutes, when their
unreleased layout changed. It now uses those of `ca1633c`.

## Tests that changed

| test | why |
|---|---|
| Those that demanded the refusal of format 0 | They now demand that it is salvaged, served and resumed. A folder whose rows do not come out again is still refused, unchanged |
| `an_earlier_builds_run_on_workers_is_recomputed...` | It demanded that a plain `resume` stops. It now demands that the agents finish the run |
| The two tests of a run that stops behind its folder | They had relied on that stop. Their agents have now lost the state instead, and the assertions are the same |
