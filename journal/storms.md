# Why did a hundred small runs keep unseating the coordinator?

## The problem

A ranking submitted about 100 [stretches](stretches.md) at once to 97 machines with two cores each. The coordinator changed 19 times in 51 s, no worker did anything, and the command stopped.
A packet costs 0.2 ms of a core there, so a machine is saturated at about 5,000 a second. Each coordinator sent that many, and only 1 to 3 MB.

## The causes

The first was counted, on 80 agents as processes. The rest were found by reading, and were not timed one by one.

| cause | cure |
|---|---|
| Every epoch enrolled every machine, and each probed all the others: 15,208 messages for a run of one worker | A run is placed first, and only its machines, their group, its holders and three spares are enrolled (`coordinator/src/placement/invitation.rs`) |
| Ties made the first host the keeper of every small run's second copy, so its loss or lateness ended them all | The copies go to the worker's own group |
| While any command waited, every agent sent a heartbeat for each revision, and the answer brought the next | Only the machines whose receipts are needed do so |
| A machine with a stretch sent ten heartbeats a second, and 0.4 s of silence ended minutes of work | It is hurried only if some run's workers on other machines wait for it |
| A stretch loads for minutes, which looked like a stall, so its members were probed every 2 s | One machine that loads from the start needs no link |
| Ten runs of ten machines each had their rounds as often as if they were alone, and the coordinator polls such machines itself | Its polls are shared, at about a thousand a second |
| Each of 400 watchers decoded the record, and fetched its manifest from the hosts and the coordinator, at every look | The record is decoded once, a manifest is fetched only if it is new, and a client with many runs holds each request longer |
| The coordinator takes 64 submissions at once. The rest were sent again every 10 ms, by one more agent every 0.5 s | A command sends 16 at once, an agent backs off, and a client neither hurries nor gives up while its other questions are answered |
| 0.55 s of silence unseated a coordinator, whatever that cost, and so did complaints that it was slower than idle hosts | Agents wait a quarter of a second longer for every eight epochs, up to 4 s. A coordinator that is using a quarter of a core heeds no complaint |
| A successor began every stretch again. None had saved anything, so each was suspected of ending its coordinators, and after three they would have gone one at a time | A run that has begun on other machines is cleared. Its only worker goes on loading, and the next epoch takes it over |

## The options

| option | why, or why not |
|---|---|
| Share probes among epochs | Not built. Each epoch would still cost every machine a sync and the coordinator 400 messages |
| Let a successor take over running epochs | Not built. It would need the rounds, the cuts and the copies of every epoch from the members |
| **Keep only a worker that is loading** | Built. Until it is told to go, nothing in it depends on its epoch. It also outlives the loss of the machine with its second copy |
| Guess a submission's machines, and enrol again if the guess was wrong | Not built. Runs that race for the last free cores would double up on busy ones |
| **Build the model first, and then take the run's turn and its machines** | Built. It costs one more write to the register, if another epoch was claimed meanwhile |

[An earlier entry](members.md) rejected enrolling only a run's machines, since a recovery might miss a checkpoint. But a machine that was not asked is as one that is down, which every promise already allows for.
A shortage, a resumption, a lost record or a third failure in a row still asks them all. So does any run that needs about half of the cluster, where there is little to save.

## What was measured

`benchmarks/cluster/storm.py`, with debug builds on five cores of a crowded machine. Each figure is one trial.

| for each run | before | after |
|---|---|---|
| One worker, 100 at once, 80 agents: messages | 15,208 | 195 |
| Wall time | 306 ms | 33 ms |
| Processor time of all agents | 889 ms | 93 ms |

`testing/simulator/tests/sim/storms.rs` counts the messages, stalls the coordinator, and cuts its power. The seeds from `FIRST_SEED_OF_SMALL_RUNS` draw all the usual faults among such runs.
