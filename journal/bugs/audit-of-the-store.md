# What deletes or replaces an agent's files, and what takes an error for absence

All of it is in `crates/engine/checkpoint/src/store.rs`, but for [a disk that moves](two-clusters-merge-and-delete-each-others-runs.md).

| what deletes or replaces | why it is safe |
|---|---|
| Writing a piece | It is named by its hash, which is checked first, and it appears whole by a rename |
| Writing a manifest | Its name has an epoch that only one coordinator could claim. One of an unknown version is not replaced |
| Writing the tombstones | The set only grows, and an agent starts only once it has read the file, or found it missing or damaged. One that is kept as an empty file goes only once the file has it |
| Tidying a manifest | A complete one of the same history has been published that is as far on, with as late a decision and all its cancels. Or it is damaged, or an earlier one of the same epoch |
| Tidying state and tails | The published manifest is complete and no earlier, does not list it, and nor does any on the disk that is further on or cannot be read. Old tails stay while the run is behind. Parts and scenarios are never tidied |
| Removing a deleted run | A record has held its tombstone |
| Discarding a scenario | The coordinator of the disk's latest epoch of that run sent no manifest, and the disk has nothing else of the run |
| Removing an epoch's file | A higher one has just been synced |
| Removing drafts | Only before the agent has begun to write, under the folder's lock |

| what reads | what an error means |
|---|---|
| The listing, at the start | The agent does not start. Only a folder that is not there is empty |
| The listing, in an inventory | A fault of the disk. What the agent knew of the run is kept |
| The listing, in a scrub | Each file is read instead |
| The listing, in tidying or a deletion | Nothing is deleted, and it is tried again |
| The tombstones | At the start, the agent does not start. In a scrub, nothing is concluded |
| A manifest or a piece, at the start, in an inventory, in a scrub or for a client | It is [in doubt](read-error-at-start-forgets-runs.md) |
| A manifest's first line | It is taken for a version that this build reads, and then the manifest's own read fails too |
| A manifest for a client | Another agent is asked, and failing that the answer is 503 |

**Tried against it.** The tables were read against the code. One row is too sure: if the read of a first line fails and the next read does
not, a manifest of an unknown version is taken for a bad one when the agent starts. It is not deleted. That was not run.
