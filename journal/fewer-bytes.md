# Fewer bytes and packets for a night

## The problem

On 100 machines the main job took 780 core-seconds in our processes, and about 320 more in the tunnels that carry its 12 GB. A byte costs 15 ns there, and a packet 220 µs.
The aim was 0.85 of that. **It was missed.** The bytes fell to between 0.85 and 0.92, and the core-seconds to about 0.97. [The nights](#on-100-machines) show no gain in time beyond their noise.

| GB of a night, by count | |
|---|---|
| Frames, by the workers' counter | 4.9 |
| Nine states, each sent once | 2.1 |
| Blocks of rows to their makers, with `trips` sent one and a half times | 1.8 |
| The second copy of each part | 1.15 |
| The client's fetch | 1.15 |

A row travels three times, and none of those can go while parts are made before a checkpoint is published. So frames came first.

## Frames

An event has 56 bytes. We tried these by arithmetic on frames of 65 events, which were put together from what six kernels sent each other in the full city. The first two rows agree with [the earlier trial](night-time.md#fewer-bytes).

| encoding | bytes | |
|---|---|---|
| As it was: each word's leading zeros dropped, and headers as differences | 37.3 | |
| Each word of 32 bits packed to its range | 31.6 | |
| That, with a flag for zeros | 29.7 | |
| That, by halves where those are narrower | 28.2 | |
| **Only the bits that vary within the frame** | **26.4** | Built |
| That, with the events that are mostly zeros apart | 25.5 | Not worth a second class |
| The best of range, flags and differences of two widths, for each half | 24.2 | Choosing needs about 30 passes over the frame |

The earlier entry concluded that the rest of an event is a vehicle's own numbers, which nothing foretells. That was wrong by ten bytes. The model packs small fields and flags side by side, and a word's range counts all the
unused bits between them. A mask finds those without knowing the model, and needs no statistics but an exclusive or.

`PEXT` would gather a word's bits at once, but needs `unsafe`, and is very slow on processors before Zen 3. A mask has only a few runs of ones, so each is moved for the whole column by a loop that the compiler vectorises.

| test builds, alternately | bytes of frames | processor time |
|---|---|---|
| Six kernels on a core | 0.68 | 0.996, 0.994, 1.004 |
| 120,000 intersections on six agents | 0.68 | Not told from the noise |
| `phold-no-locality`, shortened, on six workers | 0.85 | 4.9, 4.8, 4.7 s against 5.3, 4.7, 5.1 |
| `phold-all-remote` on six workers | 0.83 | 34.0, 29.3, 37.4 s against 37.2, 31.3, 38.4 |

Frames are never stored, so no format changed.

## Packets

We counted the packets of six agents in a network namespace with an MTU of 60,000. TLS hands over 64 KiB at a time, and the socket sent each write at once, as one full packet and one of 5,600 bytes. A message's list of parcels went in a third.
The bulk lane now corks its socket until the message ends. That took states, rows and parts from 45 packets a megabyte to 31 to 33, with their acknowledgements.

The client's fetch has the same fault, for about 25,000 packets a night. It was left, since a stranger's socket is closed without sending what it holds.

## Workers

A profile of one of the 100 machines was flat: the inner loop had a quarter of the workers' samples, undoing about 9%, and cuts about 5%. `one_core` hardly undoes anything and has the cache to itself, so we wrote `six_workers`, whose kernels
take turns on a core, undo 4.4% of their events, and run as far past GVT as a cluster's do.

    cargo run -p tidewarp-kernel --example six_workers -- scenarios/tidewater.toml 16000 city.intersections=20480 demand.trips=400000

The versions were test builds with huge pages, and ran at once on each of three or six cores of a busy machine. A figure is the mean ratio of their processor times, and one within 1% of 1 shows nothing.

| | time | range | |
|---|---|---|---|
| **History goes past the cache from 512 KiB, and not from 6 MiB** | 0.976; 0.966 | 0.97 to 0.98; 0.94 to 0.98 | Kept, where workers share a core |
| It never does | 1.05 | 1.03 to 1.06 | |
| Chunks of 128 entries, on top of the first | 1.016 | | |
| **An overfull window is sorted by whole numbers, and keeps its spill's room** | 0.991 | 0.97 to 1.01 | Kept, since its functions' share of the samples also fell |
| **Tables are prefetched for corrections too, twice as many lines between batches, and the next visit is sought further** | 0.989 | | Kept. Each alone gave 0.996. `one_core` is unchanged, on traffic and on both kinds of PHOLD |
| A tile's records are prefetched whole | 1.004 | | |
| An anti-message prefetches its LP's newest entry as it is made | 0.999 | 0.99 to 1.01 | |
| That, and the batch's next anti-message its entry's changes; or a visit's stragglers theirs | 1.008; 1.002 | | |
| Late events are put into a batch by shifting, and not by a search | 0.990; 0.999 | | |
| More windows for a correction | 0.997 to 1.000 | | |
| No [pulse](pulse.md), for its cost only | 0.989 | 0.97 to 1.00 | It cannot be made much cheaper than one store |

Most of those that lost are in `08514c60`. Reading cold history is 5% of a worker's time, and we had expected prefetching to halve that. It gained nothing in any of five forms, as [once before](instructions.md).

With all that was kept, 120,000 intersections on six agents and 36 workers took 62.5, 54.8 and 60.5 core-seconds. The old build, at the same time on the same cores, took 65.1, 54.3 and 63.5.
A short `phold-no-locality` on 48 workers, whose frames have about 20 events, took 2.6, 3.0 and 2.7 against 2.8, 2.6 and 2.8.

The limit of 6 MiB had been chosen for a worker with a core to itself, where a shorter history is 4% quicker in the cache. The main job's workers have about 8 MB each, so they were on both sides of it, and three of them share a core.

We also suspected fresh pages, since the allocator gives back all of the heap's top once it passes its limit. `top_pad` took clearing from 94 samples of 60,000 to 10 here, and a cluster's median worker grows by only 3 to 11 MB in a warm night. So that was left.
The build's settings were not tried again: [fat LTO](instructions.md#the-build) gave 1% for over four times the wait.

## Checkpoints

A cut walks back through all the work past GVT. On 100 machines that is about 300 s of the morning, and cuts are 2,200 s apart, so each night reads a seventh of its history again. With its bytes and packets a checkpoint costs about
10 core-seconds, by the profile.

So `a2eebc1f` let a run that had not failed cut every 2.5 to 4 s. It saved a further 2 GB and 2% of the core-seconds, but the last checkpoint had more rows, and took 1.0 to 1.4 s in place of 0.5 to 0.7. The night was no shorter, and
its first failure would lose about 0.75 s more. **It was dropped.**

## On 100 machines

These are test builds, and the rows of one series took turns. The hosts were busy, and each series began on fresh agents, but for the second's old build. Every night had the pinned digests.

| | seconds | core-seconds | GB | packets, millions |
|---|---|---|---|---|
| `7c27b665` | 22.6, 17.5, 16.0, 12.1 | 1,223, 1,096, 1,008, 942 | 16.4, 13.9, 12.7, 12.1 | 3.2, 1.9, 1.6, 1.23 |
| With the new frames and the cork | 21.5, 18.7, 12.7, 11.5 | 1,240, 1,044, 922, 911 | 14.5, 12.5, 10.6, 10.2 | 2.7, 1.8, 1.2, 1.12 |
| `7c27b665`, half an hour later | 15.4, 14.4, 14.0, 19.2 | 1,056, 1,000, 964, 1,084 | 14.1, 12.5, 11.6, 13.4 | |
| With all that was kept | 18.2, 14.8, 11.7, 20.8 | 1,026, 1,013, 915, 1,045 | 12.6, 12.4, 10.3, 12.4 | |
| That, with rarer cuts | 16.7, 15.2, 14.1, 16.8 | 973, 976, 942, 1,018 | 9.4, 10.4, 9.4, 10.1 | |

A slow night has more checkpoints and moves, and so more bytes.

## What is left

- Two thirds of the packets carry frames, and follow the relay's timer.
- Pending events are two thirds of a saved state. Packed as frames are, in three classes, they would by our estimate take a quarter off it, which is 1% of a night's cost. That needs a new stored format, so it was not built.
- Each control message is acknowledged by a packet of its own, since those connections go one way. That is about 60,000 a night.

## Small batches

On a quiet machine, the columns cost PHOLD with no locality a sixth of its time: 7.45 s against 6.38 for 192 workers, by medians of seven. Its frames hold two events, and each paid for clearing 6 kB and for a mask of many runs.
A block of under twelve events now goes as it is. In the tests' build, in turn, that case took 9.4, 9.6 and 9.7 s, against 10.8, 10.8 and 11.2 with columns throughout, and 9.6, 10.0 and 10.1 at `7c27b665`. Twelve is a guess, and what it costs the main job in bytes was not measured.
