# The catalog

## The problem

A user's decisions were stored inside checkpoints, with no total order, and were rebuilt from them without end. Of 336 recorded bugs, 41 had that root.
It showed in five ways:

- Eight fields of a manifest said nothing of the checkpoint. Cancels needed a vector clock, and the order of runs was a guess.
- Commands became durable in three ways: an opening manifest, a repair epoch, and gossip of tombstones.
- Every new record rewrote every run's manifest, and so did every machine that joined.
- Any disk might hold the only trace of a command, so there were referrals and a census of guests.
- The record held all runs. Submissions fell from 39 a second to 6 as it filled, and it was full at about 9,000.

## The options

| option | finding |
|---|---|
| Durable etcd, or embedded Raft | Tried earlier on real members: an old disk loses acknowledged writes, 3 times of 3 |
| One etcd key for each run, copied to the disks | The plan. It needs ranges and transactions in the etcd client, the file register and the simulator. A new coordinator must scan all keys, and a new etcd must be filled again, at 128 keys a transaction. The disks need their own comparison all the same. Not built |
| **The head in the record, the rest on the agents** | Built. The register is unchanged, and an operator's etcd holds a few kilobytes however many runs there are |

The price of the last is that an agent needs a current copy to answer for old runs, and a coordinator needs one to begin. A *position* proves that: a record's
lineage and revision, earned by matching the coordinator's digest, and saved with the digest so that a damaged copy loses it. If no copy in reach has reached
the record's floor, the coordinator begins the record anew, which is the path for a lost etcd.

## Choices within it

- **One hybrid clock** in place of generations and revisions. A stamp is the time in milliseconds, or one more than the last known. It also gives `--keep` its ages.
- **Cancels merge apart from the rest.** With one stamp for the whole entry, a late copy of an old resumption would get a fresh stamp under a new record, and beat a cancel
  on a disk that was not yet heard. So a resumption lifts only up to the time that its client had read.
- **Checkpoints stay out of the catalog** while a run is at work. Otherwise every disk would sync for every run's checkpoint.
- **An entry's standing is read under the present record**, and not rewritten. Otherwise a power cut would push every stopped run through the record.
- **Segments merge like a binary counter.** One cumulative file of changes would have reached a megabyte a write at 100,000 runs.
- **`--copies` disks and one host**, and not most voters. The coordinator does not know the voters, which change with zones and declarations, and every agent has a
  change within a heartbeat anyway.
- **Runs that only manifests tell of** get an entry with no stamps, which loses to any other. That one rule serves the migration, adoption from an earlier release, and lost copies.

## What went wrong on the way

The simulator passed 2,994 of its first 3,000 seeds. Half of its seeds now keep one change in the record or none, since few have 128 runs.

- A late disk with a later decision replaced the whole entry, and so took back rows that the new record had offered. The offered progress now stays.
- With every host destroyed, a cancel took effect and was never acknowledged. It now needs a host only if one is up.
- Dropping referrals meant that hosts with full disks could take no run, though guests had room. The catalog now sets 64 kB aside.
- Agents first got changes from the record's own 128. A burst of 1,000 deletions overran those, every bucket differed, and the whole catalog was sent. The coordinator
  now remembers 4,096 changes. A copy that is further behind is still compared in full.
- Caught on paper: a coordinator whose copy lags must put nothing from it in the record, or a published GVT could fall. And an entry merged from a disk must keep its date, or
  the second disk's decision would outrank the third's.

## What it replaced

The vector clock, the order of records, referrals, the gossip of tombstones, the repair epoch for a cancel, and the two rules for a run that is found finished on
too few machines. A finish now counts if every disk in reach shows it, and at least two do. Its GVT is named only if two have tidied the other manifests away, as before; 1 seed in 15,000 refuted doing without that. Without that, a power cut just after a finish left the run unreadable until
all its machines were back. The test of that passed by luck, and a reproducer found it.

A command needs a listed host's disk even with an operator's etcd. For half an hour it did not, and a run that two unlisted machines had taken was denied once etcd was wiped.

## Repair stayed an epoch

The plan was a loop of copies against a table of copysets, with no epoch and no manifest. But a manifest names its holders, so that readers, `salvage` and the scrubber need nothing
else. A table would be a second truth, to be kept through every loss of the record. What made repair slow was that each took every machine, so only one could go at a time.
A repair now invites only the holders and a few more, and eight go at once. One that fails, or has to look for a lost piece, still asks everybody.

A run's parts are spread over every group of its epoch, so on a small cluster its holders are all the machines. There the gain is only that repairs overlap.

## Measured

`benchmarks/cluster/many_runs.py`, once, with five agents on loopback, data in memory, the dev build and a busy machine. Times are medians of 50.

| runs kept | submit | status | a page of 50 |
|---|---|---|---|
| 100 | 35.6 ms | 3.2 ms | 3.1 ms |
| 10,000 | 43.2 ms | 2.9 ms | 3.5 ms |

With one agent killed, 9,831 runs were repaired in 75 s. 100,000 runs have not been timed.

## Left

- 4 of 30,000 fresh seeds failed on the first version. Three were the product's faults, of two kinds, and each kind is a kept case. In the fourth the checker did not allow for a catalog that vanishes under a new agent.
  Only 5,000 seeds have run since.
- `a_slow_run_is_not_stopped_beside_one_that_ends_coordinators` failed once while the catalog was being written, and the cause was not found.
