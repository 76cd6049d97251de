# Timings up to `ca1633c`

Every timing of the earlier builds, with the targets that they met and missed. [performance.md](../docs/evidence/performance.md) and [balancing.md](../docs/evidence/balancing.md) have the present figures.

Every figure here was measured, and every finished run of the main job gave the pinned digests, `38ff4c2c0e93688d` for rows and
`c309b3557841ad94` for events. *Night time* runs from submitting `scenarios/tidewater.toml` to idle agents until the client has
every row on its disk. The *bare loop* is a throwaway Time Warp over TCP on a uniform grid, with 3.95 billion events and no GVT,
jams, saving, output or TLS. It is a ceiling, and is not part of this project.

## What the fixes since `bd93a2d` cost

The later sections are from before [those fixes](bugs). These runs alternated on a fresh virtual machine of 32 cores.

| `tidewarp run scenarios/tidewater.toml --no-report` | `bd93a2d` | `8451d48` | by medians |
|---|---|---|---|
| Seconds | 31.4, 31.4, 31.3 | 34.9, 34.4, 33.9 | +10% |
| Core-seconds | 849, 840, 835 | 897, 894, 880 | +7% |

An earlier comparison, with `84dea61` on another such machine, gave 33.1 s against 34.2 s. The cost has not been traced to single fixes, but those of a worker's
memory are the ones that touch every visit to a tile.

The later fixes of memory, which pass every checkpoint through a spool and count what each event makes, cost nothing that three alternating runs could show.
On a slower machine `79c8876` took 41.0, 36.9 and 36.3 s, and `b07782b` took 37.6, 35.7 and 35.8 s, with the pinned digests each time.
Nor did running heavy ticks for good: `04323e0` took 37.6, 33.0 and 34.6 s, and `886a668` took 33.9, 34.4 and 35.8 s.
Nor did the last fixes of memory and the table of waits at origins: `442a910` took 37.4, 36.8 and 35.7 s, and `e3748f4` took 36.0, 36.9 and 36.6 s.

Recovery takes as long as it did. These are the seconds of a whole run that met the fault, by `benchmarks/failures/run.py`.

| fault | `bd93a2d` | `31c5bff` |
|---|---|---|
| None | 3.9, 3.9, 3.9 | 4.3, 4.0, 3.9 |
| A machine is destroyed | 5.7, 5.7, 5.8 | 5.8, 5.7, 6.0 |
| The coordinator is | 5.8, 5.8, 5.9 | 5.9, 5.9, 5.9 |
| A worker is killed | 5.0, 5.0, 4.9 | 5.0, 4.9, 5.0 |
| A worker is frozen | 5.7, 6.2, 5.7 | 5.8, 5.7, 5.8 |
| A machine's workers keep dying | 5.3, 5.6, 5.2 | 5.2, 5.2, 5.2 |
| A disk hangs | 7.7, 8.0, 7.9 | 7.5, 7.7, 8.0 |
| A machine joins | 3.9, 3.9, 4.0 | 4.0, 4.2, 4.0 |

So it did at `04323e0`, as far as three alternating runs on five cores of a busy machine can show. Every run had the same digest of events.

| fault | whole run, `bd93a2d` | `04323e0` | until the client hears of the next epoch, `bd93a2d` | `04323e0` |
|---|---|---|---|---|
| None | 8.8, 9.0, 8.5 | 8.8, 8.6, 8.3 | | |
| A worker is killed | 9.6, 8.6, 8.9 | 10.0, 8.9, 8.9 | 0.2, 0.2, 0.1 | 0.1, 0.2, 0.2 |
| A machine is destroyed | 9.6, 8.9, 10.0 | 9.9, 9.6, 9.9 | 0.8, 0.7, 0.7 | 0.6, 0.5, 0.6 |
| The coordinator is | 10.0, 9.6, 10.1 | 9.8, 9.0, 10.1 | 0.6, 1.0, 0.7 | 0.9, 0.8, 0.7 |

## A hundred machines

600 workers on 100 virtual machines of two cores, with `c93a18a`. The four ways alternated, starting on fresh agents, and every run is listed. The hosts were busy that day: on quieter ones the bare loop takes 5 to 6 s.

| | night time, s | core-seconds by `cpu_s` | by the machines' counters |
|---|---|---|---|
| The bare loop | 8.06, 7.84, 8.07, 7.85, 8.79 | | 1,037 to 1,077 |
| `49da2ab` | 23.18, 22.90, 25.12, 22.33, 23.81 | 1,318 to 1,381 | 2,091 to 2,332 |
| `--balancer none` | 11.97, 12.30, 12.40, 10.75, 11.05 | 1,023 to 1,069 | 1,337 to 1,414 |
| **Default** | **11.55, 11.43, 10.88, 13.68, 10.76** | 1,013 to 1,105 | 1,339 to 1,460 |

The median night's critical path had 2.4 s of work, 5.0 s of waiting for a core, 1.7 s of network, 0.8 s of GVT, 0.6 s of saving and 0.1 s of moving.
The rest of these are from the same cluster within the hour. [The journal](night-time.md) has what was tried, and why the misses remain.

| target | measured | |
|---|---|---|
| 1.2x the bare loop's time at the median, and 1.4x at worst | 1.42x and 1.70x | **missed** |
| At most 0.6 s outside the simulation | 1.09, 0.84, 1.27, 0.62 and 0.60 s | **missed** |
| 0.6x the core-seconds of `49da2ab` | 0.79x, and 0.65x by the machines' counters | **missed** |
| Two other cities | 11.01 s for seed 7 with `city.aspect=3`, and for seed 8 with `city.short_links=0.25`, in one run each with no reference digest | |
| 1.5x faster from 50 machines to 100 | 15.01, 14.81 and 14.28 s on 50, which is 1.2x the runs on 100 that alternated with them | **missed** |
| A checkpoint every second costs under 10% | 12.76, 12.36 and 10.93 s, against 12.03, 12.22 and 11.46 s with one every 5 s. Up to the last event it costs about 20%, but it leaves 2 s less to save after that | met for night time |
| Twenty nights with no options give 1.25x the nights an hour of one after another | 394 against 317, or 1.24x, and 429 when split ten ways by hand. One run each, of only six nights for the 317 | **missed**, narrowly |
| Fifty readers of `trips`, on machines of their own, cost under 10% | 25.06, 25.66 and 21.80 s against 12.93, 11.58 and 11.46 s. Every reader got at least 65% of the table within 22 s | **missed** by far |
| PHOLD with no locality in 7 s | 10.02 s in one run of `de10dfe`, against 12.25 s for `8edb96d` | **missed** |

On one idle machine of 32 cores the main job took 30.7, 30.7 and 28.9 s and 774 to 841 core-seconds. The bare loop took 30.1, 30.0 and 29.1 s, and `49da2ab` 37.2, 35.3 and 33.7 s and 874 to 983 core-seconds. That is 1.02x the bare loop, and **misses** the target of 0.85x.
On two cores of one of the cluster's machines it took 672 s with no options, and its larger worker had 3.4 GiB. Saving was 5% of the critical path, but the agents also took 14% of the processor time, mostly to save, and so cuts and agents together had 20%, against a target of 15%.

## A hundred machines, before the grid

600 workers on 100 virtual machines of two cores and 8 GiB, with a client of eight cores. The build was `e91002b` with the change that
landed as `838c1ca`, so it lacks later work on the kernel, saving and recovery. All rows are from one cluster within ten minutes, and
each run is listed. The commands are those of the next section.

| | night time, s | core-seconds | committed | largest worker |
|---|---|---|---|---|
| The bare loop | 6.0, 5.8, 5.8 | | 0.99 | |
| `49da2ab`, `--balancer none` | 17.6, 17.1, 15.3 | 795 to 839 | 0.95 | 55 MiB |
| **`--balancer none`** | **8.2, 9.8, 9.6, 8.7** | 606 to 680 | 0.95 | 117 MiB |
| **Default** | **9.1, 10.1, 11.1** | 640 to 700 | 0.95 | 183 MiB |
| `--balancer none`, with the balancer's placement, `bricks` | 10.4 | 663 | 0.94 | 95 MiB |
| `--tuning most_idle=1`, which always moves tiles | 12.6 | 695 | 0.95 | 176 MiB |
| `--tuning cell=[3,3]`, without the balancer and with it | 10.6; 14.2 | 623; 702 | 0.95 | 226 MiB |
| Four busy loops on each of ten machines from the start, without the balancer and with it | 12.3; 14.5 | 683; 726 | 0.95 | 196 MiB |
| No balancer, on 200, 400 and 2,400 workers | 8.8; 7.9; 11.8 | 621; 579; 918 | 0.95 | 150 MiB |
| No balancer, 300 workers on 50 machines | 13.5 | 628 | 0.95 | 144 MiB |
| No balancer, seed 7 and `city.aspect=3`: `49da2ab`, then this build | 14.3; 8.6 | 724; 607 | 0.95 | 68 MiB |
| No balancer, seed 8 and `city.short_links=0.25`, likewise | 22.3; 10.0 | 1,081; 703 | 0.95 | 122 MiB |
| PHOLD of 200,000 LPs and 100M events with no locality, on 582 workers | 12.8 | 337 | 0.93 | 14 MiB |

On the two other cities both builds gave the same digests. So did the PHOLD run and `49da2ab` on one machine.
On a cluster whose machines lost up to half their time to other tenants, the bare loop took 9.3 s and a slightly earlier build 18.7 and 19.7 s.

| target | measured | |
|---|---|---|
| With no balancer, 1.5x the bare loop | 1.57x at the median; 1.4x to 1.7x | **missed**, narrowly |
| With the balancer, 1.2x the bare loop, and 1.2x faster than a fixed placement | 1.7x; and 1.1x *slower* | **missed** |
| With ten slow machines, 1.5x faster than a fixed placement | 1.2x slower, in one run | **missed** |
| 1.5x faster from 50 machines to 100 | 1.47x, with one run on 50 | **missed**, narrowly |
| 2,400 workers in 1.5x the time of 600, with no false alarm | 1.3x, in one run | met |
| PHOLD with no locality in 10 s | 12.8 s | **missed** |
| 0.55x the core-seconds of `49da2ab` | 0.8x here, and [0.9x on one machine](event-cost.md) | **missed** |
| Nights that overlap give 1.25x as many an hour | 0.91x that of one after another on 400 workers, over four nights | **missed** |

[journal/relay.md](relay.md) says where the time goes.

## A hundred machines, before the relay and the new borders

600 workers on 100 virtual machines of two AMD EPYC cores and 8 GiB, with a client of eight cores. Traffic between them goes
through tunnels that use their cores, and their speeds differ by over 2x. TLS, two copies and a checkpoint every 3 s were on.

    benchmarks/cluster/night.py --cluster URL --credentials DIR --out runs default scatter compact

The build was `61e1d5b` with the change that landed as `6e5550a`; rows marked * are from `48c78ec`, whose default planner moved
more. All are from one cluster within twenty minutes. Each run is listed.

| | night time, s | core-seconds | committed | largest worker |
|---|---|---|---|---|
| The bare loop | 6.7 | | 0.99 | |
| [Baseline](baseline.md), `06dbd6c` | 166.5 | 2,162 | 0.89 | 306 MiB |
| **Default** | **15.3, 18.7, 16.6** | 840 to 869 | 0.94 | 57 MiB |
| Fixed scatter, alternating with it | 17.4, 16.3, 14.7 | 788 to 820 | 0.95 | 51 MiB |
| Default, the busiest machine of the fixed scatter destroyed as the published GVT passed 08:00 | 19.6 | 929 | 0.87 | 53 MiB |
| Default, the coordinator's destroyed likewise (99 machines) | 18.0 | 848 | 0.91 | 48 MiB |
| Default, ten machines each running four busy loops | 23.9 | 925 | 0.95 | 55 MiB |
| Fixed scatter, the same | 24.2 | 880 | 0.94 | 49 MiB |
| Default * | 20.0 | 979 | 0.95 | 57 MiB |
| Fixed compact * | 26.1 | 712 | 0.95 | 150 MiB |
| CPU-time balancer * | 16.5 | 848 | 0.94 | 60 MiB |
| 200 workers * | 17.9 | 717 | 0.95 | 114 MiB |
| Lock-step * | cancelled at 12 s, with 20 of 360 minutes saved | | | |
| Ten times the city and trips (98 machines, no oracle to compare with) | 98.1 | 7,642 | 0.95 | 199 MiB |

The last result was saved 0.2 to 0.5 s before the end. Core-seconds leave out etcd and the tunnels.

**Machines matter as much as settings.** On another cluster that day the bare loop took 15 s, because some machines lost half their
time to other tenants, and an earlier build took 35 s. On a third it took 3.9 s.

![Load on the busiest machine, and progress, through the morning](../docs/images/load.png)

### Where the time goes

The average worker, in the default run of 16.6 s:

| start-up | executing, and queueing for a core | cutting | moving | waiting for neighbours | waiting for GVT | the rest: frames, polls and the last save |
|---|---|---|---|---|---|---|
| 0.2 s | 2.0 s, 5% of it undone | 0.1 s | 0.1 s | 1.3 s | 11.6 s | 1.3 s |

**The bottleneck is latency.** The cores are about a quarter busy. In a jam one correction causes the next, to and fro across the
borders between workers, and GVT can go no faster than those chains. Running further ahead only makes them longer. See
[journal/pacing.md](pacing.md). The plot also shows a few stalls of about a second, whose cause we have not found.

### Scale

![Night time against machines](../docs/images/scaling.png)

| machines | workers | night time, s | GVT round |
|---|---|---|---|
| 25 | 150 | 31.7, 32.5 | 12 to 13 ms |
| 50 | 300 | 19.5, 18.3 | 10 to 11 ms |
| 100 | 600 | 15.3, 18.7, 16.6 | 11 to 12 ms |
| 100 | 2,400 | cancelled at 20 s, at 07:40, after one false alarm | 29 ms |

The coordinator's agent used 12% of a core at 600 workers, and the median agent 5%.

**At 600 machines and 10,000 workers**, which we have not run, we expect this:
1. Nothing gets faster. The main job would have three tiles for each worker, and the same chains of corrections.
2. The exchanges between all pairs break first. Each epoch begins with 360,000 pings, and each agent keeps up to 1,200 connections.
   With 2,400 workers on 100 machines a probe already failed falsely once.
3. Heartbeats go straight to the coordinator: 2,400 a second and as many replies, which would take most of a core here.
4. Every manifest goes to every member and lists all output so far, and each checkpoint waits for the slowest of 600 disks.

### Targets

| target | measured | |
|---|---|---|
| Night time of 45 s | 18.7 s at worst | met |
| At most 10 s more with a loss | 3.0 s and 1.4 s over the median, one run each | met |
| 80% of events commit; no worker over 512 MiB | 94%, and 87% with a loss; 57 MiB | met |
| Checkpoints cost under 10% | Saved after 16.2 s with only the last one, against 15.6 and 17.0 s | met, within the noise |
| Ten times the job in 12x the time | 5.9x | met |
| The coordinator under a quarter of a core | 12% | met |
| No slower than the best fixed scatter | 16.6 against 16.3 s at the median | a tie, within the noise |
| 2.5x faster than fixed compact | 1.6x | **missed**: both are bound by latency, and compact has fewer borders |
| 1.3x faster than scatter with ten slow machines | 1.01x | **missed**: [slow machines still answer every poll](slow-machines.md) |
| 1.6x for each doubling of machines | 1.7x, then 1.1x | **missed** from 50 to 100: latency again |
| A GVT round that grows as the logarithm of the workers | Flat from 150 to 600; 2.5x longer at 2,400, with 12 workers to a core | met for machines, **not shown** for workers |
| Fifty readers of `trips` cost under 10% | 27.1 and 25.7 s, against 16.0 and 17.3 s | **missed** as measured. All fifty shared the run's own client machine, which 47 GB saturated. Readers on machines of their own were not tried |

## One machine

On a fresh virtual machine of 32 cores, with the engine that landed as `de10dfe` and the mend of needless recoveries. Times are of whole commands, the runs of a row alternated, and every run's digests were checked.

    benchmarks/speed/run crowding
    benchmarks/speed/run phold-all-remote phold-sparse phold-dense phold-no-lookahead phold-no-locality 16-workers 64-workers --against PROGRAM

| PHOLD, seconds | `49da2ab` | this build | gain by medians |
|---|---|---|---|
| Every event remote and a lookahead of 1, 105M events, 16 cores | 5.41, 5.84, 5.77 | 2.40, 2.76, 3.27 | 2.1x |
| `phold-sparse`, 16 cores | 4.66, 4.88, 4.98 | 3.89, 4.85, 3.70 | 1.3x |
| `phold-dense`, 16 cores | 3.92, 3.71, 4.60 | 2.83, 2.61, 2.68 | 1.5x |
| `phold-no-lookahead` | 2.64, 2.13, 2.01 | 2.27, 1.00, 1.01 | 2.1x |
| `phold-no-locality` | 2.63, 2.92, 2.68 | 1.43, 1.33, 1.41 | 1.9x |
| `rounds`, 16 workers | 0.73, 0.71, 0.75 | 0.71, 0.67, 0.61 | 1.1x |
| `rounds`, 64 workers | 0.57, 0.88, 0.59 | 0.52, 0.53, 0.60 | 1.1x |
| `phold-no-locality`, 24 workers | | 1.56, 1.54, 1.55 | |
| The same, 192 workers under 32 agents | | 5.99, 6.07, 7.35 | |

`benchmarks/speed/networks.py FOLDER...` times imported networks, with their reports. These were imported with no options, but for `--sample 0.01` on Berlin and the 2,000 plans of `equil`.

| network | events | default, s | `--sequential`, s | difference of medians |
|---|---|---|---|---|
| MATSim's `equil` | 20,000 | 0.21, 0.20, 0.20 | 0.05, 0.05, 0.06 | +0.15 |
| Lima | 0.7M | 0.52, 0.29, 0.27 | 0.19, 0.20, 0.19 | +0.10 |
| Berlin | 1.9M | 0.71, 0.71, 0.99 | 0.76, 0.70, 0.74 | -0.03 |
| Sioux Falls | 2.7M | 0.52, 0.54, 0.54 | 0.71, 0.67, 0.73 | -0.17 |
| Anaheim | 3.3M | 0.41, 0.40, 0.34 | 0.71, 0.65, 0.64 | -0.25 |
| Chicago Sketch | 12.8M | 0.75, 0.74, 0.77 | 3.60, 3.50, 3.60 | -2.85 |

| target | measured | |
|---|---|---|
| With no locality, 192 workers in 3x the time of 24 | 3.9x | **missed**, and by more than at `17cfabc`, which was timed on another machine |
| With every event remote, 3x faster than `49da2ab` | 2.1x | **missed** |
| No other PHOLD case is slower than at `49da2ab` | 1.1x to 2.1x faster | met |
| On small networks, slower than `--sequential` by at most 0.3 s or 20% | 0.15 s by medians; one pair on Lima differed by 0.33 s | met |

The 192 workers send 56M frames for 105M events, where 24 send 2M, and their time is spread over all that a frame takes. [A longer step does not help](pacing.md#longer-steps-where-frames-are-small).

## One machine, before the turns on the cores

| seconds, alternately on 32 quiet cores | `49da2ab` | `17cfabc` |
|---|---|---|
| `phold-dense`, 16 cores | 3.6, 3.5, 3.5 | 2.5, 2.6, 2.5 |
| The same, with every event remote and a lookahead of 1 | unfinished at 9, three times | 5.1, 5.1, 5.1 |
| PHOLD with no locality, 24 workers | 2.4, 2.4, 2.0 | 1.4, 1.3, 1.6 |
| The same, 192 workers under 32 agents | unfinished at 9, three times | 4.9, 4.6, 4.7 |

The first and third rows gave the same digests with both builds, and the fourth gave the third's. The second has no reference, but gave
one digest three times. 192 workers take 3.4x the time of 24, against a target of 3x. The second row was meant to become 3x faster, which
these runs do not show, because the old build was stopped too soon. The main job took 33.7 and 32.7 s at `c005707`, against 39.2 and 38.6 s.

## One machine, before the relay and the new borders

Commit `61e1d5b` with default settings, on fresh virtual machines of 32 AMD EPYC cores that ran nothing else, though their hosts had
other tenants. One command runs each case, checks its digests against the sequential engine's, and says where the time went:

    benchmarks/speed/run morning        # or one-core, checkpoints, phold, gvt, other-work

`--against PROGRAM` alternates with another build, and `--peak` cuts the main job down to its busiest 100 minutes.

| `morning`, alternately | whole command, s | core-seconds | committed | largest worker |
|---|---|---|---|---|
| The bare loop | 32.9, 34.6 | | 1.00 | |
| Baseline, `06dbd6c` | all three stopped unfinished at 170 | over 1,690 | | |
| **Default**, with its report | **40.0, 38.7, 39.9** | 1,044 to 1,059 | 0.95 | 327 MiB |

Starting takes 0.2 to 0.5 s, and finishing 0.5 to 0.7 s. Between them the average worker executes for 66% of the time, cuts for 5%,
migrates for 1%, and waits 17% for neighbours and 2% for GVT. The rest is frames and polls. The agents take 80 of the core-seconds.
[journal/one-machine.md](one-machine.md) has the options that were tried.

| `phold`, 16 cores | committed events a second | scaled by 5 / 3.8 | target |
|---|---|---|---|
| 1,048,576 LPs of 1 event | 69M, 68M, 64M | 84M at worst | 12M |
| 16,384 LPs of 16 events | 79M, 78M, 66M | 87M at worst | 32M |

Start-up is left out. The targets are twice the fastest peer's rate on a Xeon where one worker of the bare loop commits 5M a second.
Here it commits 3.8M, over the first 15 minutes of its city. The peers were not run on this machine, so the scaling is rough.

| `other-work`, one run each, no tuning | events a second | committed | largest worker |
|---|---|---|---|
| A smaller city from another seed | 45M | 0.95 | 105 MiB |
| A city ten times as long as it is wide | 41M | 0.95 | 103 MiB |
| Gridlock | 38M | 0.95 | 89 MiB |
| A hot spot that jumps | 32M | 0.95 | 165 MiB |
| PHOLD with no lookahead | 32M | 0.94 | 27 MiB |
| PHOLD with no locality | 20M | 0.91 | 42 MiB |

The host withheld 108 core-seconds during those 37 s. On a quiet host, just before corrections were added, all but the hot spot were run
and gave 52M, 49M, 45M, 62M and 40M. Corrections, which take an eighth off the main job, cost the first PHOLD case about as much.

| target | measured | |
|---|---|---|
| At most 4x the bare loop's time | 1.2x | met |
| At most 3x the core-seconds of the fastest one-core run | 1.8x and 1.9x on the shortened morning, `--peak`: 316 and 348, against 180 for one run of the kernel's `one_core` example, which saves nothing. `--workers 1` had not finished after 240 s | met |
| 80% of events commit; no worker over 512 MiB | 95%; 327 MiB | met |
| A checkpoint at least every 5 s | 13 in 39 s | met |
| Checkpoints cost under 10% | 9.8 s twice, against 9.0 s twice with only the last: 9%. That is `checkpoints --peak --set 'output.tables=[]'`, since rows must be saved either way | met, narrowly |
| PHOLD at 12M and 32M | 64M and 66M at worst | met |
| A GVT round that grows as the logarithm of the workers | 0.9, 1.2, 10, 24 and 46 ms for 4, 16, 64, 256 and 1,024 workers, in one short run each | **not shown**: past 32 workers a round waits for cores, and each of the two agents polls its own workers in turn. 2,400 were not run |

## What balancing gains

[The reference](../docs/reference/balancing.md) says how the balancer decides. This page has its benchmarks, on a cluster and on one machine.

### On a cluster

    benchmarks/cluster/night.py --cluster URL --credentials DIR --out runs default scatter

These are from 100 two-core virtual machines with six workers on each. The runs of a row alternated, and every one is listed. The main job had its
pinned digests, and the runs of each other city agreed. `busy_loops.py` slows a machine. The hosts were busy, so that the bare loop took 8 s and not its usual 5 or 6. The build was `c93a18a`, or the same with a later change to the queue.
Rows marked * are of `de10dfe`, whose planner [moved more readily](grid.md#deciding-earlier-and-doubting-more).

| case | balancer, s | none, s | gain by medians | target |
|---|---|---|---|---|
| Calm, from the first run on fresh agents | 11.55, 11.43, 10.88, 13.68, 10.76 | 11.97, 12.30, 12.40, 10.75, 11.05 | 1.05x; 1.00x by means | 1.1x, **missed** |
| Calm * | 12.86, 10.82, 11.76, 10.57 | 12.09, 13.17, 12.19, 12.03 | 1.08x | **missed** |
| Four busy loops on each of ten machines * | 13.65, 13.49, 12.21, 11.27, 12.64 | 17.62, 17.05, 20.24, 16.84, 17.50 | 1.38x, and 12% over a calm night | 1.25x and 25%, met |
| The same from 3 s on * | 12.29, 12.54, 13.62, 14.58, 12.91 | 16.84, 17.78, 16.43, 16.67, 16.64 | 1.29x, and 14% over a calm night | met |
| One narrow spot, `narrow.toml` | 5.53, 5.26, 5.63 | 5.54, 5.93, 5.67 | None; nothing moved | 1.2x, [**missed**](grid.md#why-walls-cannot-win-on-a-narrow-spot) |
| 97 machines | 14.48, 12.28, 12.24 | 13.40, 12.77, 11.14 | 1.04x; 0.96x by means | no loss over 3%, met by medians only |
| 25 machines, `even.toml` | 8.11, 7.69, 8.61 | 7.72, 7.90, 8.38 | 0.97x | met, narrowly |
| 25 machines, `jumping.toml` | 8.18, 7.91, 7.40 | 9.06, 7.83, 7.96 | 1.01x | met |
| 25 machines, `gridlock.toml` * | 3.84, 3.78, 3.71 | 3.72, 3.69, 3.94 | Nothing moved | met |
| 25 machines, `other-seed.toml` * | 4.36, 4.24, 4.41 | 4.44, 4.32, 4.41 | Nothing moved | met |
| 25 machines, `strip.toml` * | 3.96, 3.79, 3.95 | 4.17, 4.01, 4.05 | Nothing moved | met |
| 25 machines, `burst.toml` * | 3.80, 3.18, 3.08 | 3.12, 3.20, 3.59 | Nothing moved | met |

Two later clusters gave less, with the planner that is now the default. The first had quick processors, and the second busy hosts.

| case | balancer, s | none, s | gain by medians |
|---|---|---|---|
| The first: calm, from fresh agents | 10.74, 10.45 | 9.10, 8.85 | **0.85x, though nothing moved.** We did not keep the critical paths, and cannot explain it |
| The first: the loops from the start | 10.13, 9.64, 9.95, 11.63, 8.70 | 12.27, 11.58, 12.88, 12.90, 12.11 | 1.23x, **missed** |
| The first: the loops from 3 s on | 10.00, 9.74, 10.37, 12.27, 11.53 | 13.03, 10.85, 11.40, 11.50, 13.05 | 1.11x, **missed** |
| The second: calm, from fresh agents | 13.46, 11.56, 12.98, 12.24, 11.11 | 12.05, 13.11, 11.49, 12.10, 11.52 | 0.98x, **missed** |

So on a calm night the balancer has no gain that can be relied on. The default always had the first run on fresh agents, which is about half a second slower, and the targets for slow machines were met only by the planner that moved more readily.

In [a series of 48 nights](night-time.md#how-we-measured) on another cluster, the balancer took 0.84 s off a calm night of 9.1 s, which is 1.10x, with a standard error of 0.24 s. In the slowest calm run above it moved nothing.
At `c8ec300`, with an agent killed at 3 s, nights took 8.63, 9.39 and 9.27 s with it, and 8.84, 9.40 and 9.50 s without. On that faster cluster, loops from 3 s on gave only 1.05x, since just 4 s were then left.

**Slow machines get work again when they recover,** if enough of the run is left to repay the move. In one night of 30 s on 25 machines, two were slowed for the first 8 s. They fell from 80,000 LPs to none and 20,000, and had 52,000 and 57,000 again at 20 s.
In a night of 8 s there is no time for that.

`--balancer cpu-time` took 12.73 s when calm, 12.52 s with the loops * and 13.88 s with the loops from 3 s on *, in one run each. Only a twentieth of the main job's work is undone, so the two metrics see nearly the same load there.

`benchmarks/cluster/busiest.py` gives the busiest machine's time over the mean's, by quarter hour. Over the first row's nights, its means were 1.48, 1.52, 1.44, 1.74 and 1.52 with the balancer, and 1.66, 1.78, 1.87, 1.56 and 1.66 without.

| a quarter hour from | 5:00 | 6:00 | 7:00 | 7:30 | 8:00 | 8:30 | 9:00 | 10:00 |
|---|---|---|---|---|---|---|---|---|
| With the balancer, the median night | 1.88 | 1.25 | 1.35 | 1.45 | 1.36 | 1.22 | 1.37 | 1.45 |
| Without, likewise | 1.62 | 1.49 | 1.55 | 1.44 | 1.92 | 1.52 | 1.50 | 1.76 |

### On one machine

    benchmarks/balancing/run CASE

runs a case three times with each of several settings, in turn, prints every run, and checks its digests against the sequential engine's. It wants
32 idle cores, or a smaller `--workers`. `--peak` cuts the main job down to the whole city from 06:40 to 08:20.

| case | what happens |
|---|---|
| `rollback` | PHOLD with a sixth of the LPs heavy, with the usual pacing and with none |
| `morning` | The main job, from each placement |
| `slowed` | The main job, but from 07:00 a tenth of the workers each share a core with a busy loop |
| `migration` | The main job, with 5% of its 2M LPs moved every 2 s |
| `even` | A city of 500,000 intersections without hot spots |
| `jumping` | The same size, with a hot spot that appears, jumps and vanishes |

### Where the committed metric matters

`rollback` at full size, on one idle machine of 32 cores with 30 workers, with the engine that landed as `de10dfe` and the mend of needless recoveries. The six ways alternated, and every run had the sequential engine's digests.

| pacing | balancer | seconds | undone by the median worker | LPs moved |
|---|---|---|---|---|
| Off, `--pacing off --step 100000` | **`committed`** | **2.22, 6.74, 2.58** | 14, 43, 13% | 10,880; 53,504; 10,496 |
| | `cpu-time` | 5.91, 10.19, 5.92 | 70, 64, 71% | 3,328; 56,960; 3,584 |
| | `none` | 6.05, 5.93, 5.77 | 70, 69, 70% | |
| The usual | **`committed`** | **2.54, 2.51, 2.94** | 5% | 8,064; 9,088; 11,776 |
| | `cpu-time` | 2.50, 2.89, 2.63 | 5% | 8,192; 11,264; 10,752 |
| | `none` | 5.54, 6.08, 5.78 | 5% | |

**With no pacing, `committed` is 2.3x as fast as `cpu-time` by medians, which meets the target of 1.5x.** By rounds it is 2.7x, 1.5x and 2.3x. The host withheld 185 core-seconds during these runs, where it usually
withholds about 5. We take that to be why two neighbouring runs of the second round were slow, and moved as many LPs as there are.

With the usual pacing the two metrics are equally good, and both are over twice as fast as no balancer. The committed metric matters only where waste fills the spare time of the light workers, so that they look as busy as the heavy ones.
These runs were made before [the horizon fell back after a rollback](bugs/unpaced-run-collapses.md), which makes a run with no pacing less wasteful.
Two rounds since, on 10 workers of an overloaded machine, gave 3.6x and 1.8x, with 57% and 40% undone under `cpu-time`.

### Diffusion on 32 cores

One idle machine, with `c93a18a`. The runs of a row alternated, and their digests agreed.

| case | balancer, s | none, s | |
|---|---|---|---|
| The main job, with each way going first in turn | 29.6, 31.1, 29.4, 29.6, 29.1, 28.7 | 32.9, 29.9, 29.1, 29.5, 29.7, 30.1 | Level |
| The same, with the balancer always first, after another program | 30.7, 30.7, 28.9 | 29.4, 29.4, 28.2 | 4% slower. The row above was run to tell whether the order was the cause |
| `even` | 7.17, 7.62, 6.97 | 7.15, 7.55, 7.33 | 0.3%, 1.4% and 1.2% of the LPs moved, against a target of 2% |
| `even` with 8M trips, on 48 workers and 16 cores | 5.77, 5.57, 5.51 | 5.38, 5.64, 5.43 | 3% slower by medians, against a target of 5%. Nothing moved |

`migration --peak` made 12 moves of 100,000 LPs in three runs. The second around the worst of them kept 106% of the committed rate before it, against a target of 70%, but the rate is rising through most of that run. All tiles landed within 0.17 s.

### Diffusion on three cores

These are from before capacity was measured by busy time. They are on three cores of a shared machine, so they are small and noisy. [The journal](planner.md) has the cost
model's figures, and those of a first version on 100 machines, which was slower than no balancer.

| case | seconds | verdict |
|---|---|---|
| An even city of 100,000 intersections, on three agents of one core each | default 5.2, 4.8; none 6.4, 5.4 | Nothing moved. An earlier build moved 15% of LPs while the host's other work changed the cores' speeds |
| The same, with four busy loops on one core from 1 s | default 8.0, 8.2; none 11.0, 11.1 | 1.36x |
| The city on 12 workers that share the three cores | default 4.1, 4.0, 3.9; none 4.6, 4.5, 4.2; one earlier pair 6.1 and 5.2 | No cost beyond the noise, and under 1% moved |
| `rollback` at a fifth of its length, 3 workers, no pacing, 40% undone | committed 3.7, 4.1, 4.0; cpu-time 5.6, 6.6, 5.5; none 6.5, 7.2, 6.6 | 1.4x cpu-time by medians |

### Results of the earlier planner

These are of `shift`, which has been replaced, and have not been taken again. All on one 32-core machine, and every run had the right digests. *Idle* is a fresh machine with 30 workers at commit f42616d,
when the least tolerance was still 3%. *Shared* is a machine with other work on it, at de31a84, and is much noisier.

| case | where | seconds | target | verdict |
|---|---|---|---|---|
| `rollback`, no pacing, 71% undone | idle | committed 3.0, 2.8, 2.7; cpu-time 6.7, 6.8, 6.3; none 6.6, 6.3, 6.2 | 1.5x cpu-time | **2.4x** |
| `rollback`, usual pacing | idle | committed 3.3, 2.6, 2.5; cpu-time 2.8, 2.5, 2.5; none 6.0, 5.8, 6.0 | no slower than none | 2.3x none, but no better than cpu-time |
| `slowed --peak` | idle | default 18.7, 15.4, 14.6; scatter 20.6, 20.6, 19.0 | 1.3x | 1.34x by medians; the worst pair was 1.10x |
| `morning` | idle | default 48.9, 42.8, 42.6; scatter 44.8, 41.0, 40.0 | within 5% | 4% by medians, but 4 to 9% by pairs, so the tolerance was raised |
| `morning --peak` | shared, 24 workers | default 12.9, 13.2, 15.5; scatter 12.5, 14.0, 14.5 | within 5% | level, within the noise |
| the same | | compact 17.1, 20.1, 24.4 | 1.5x | 1.52x by medians; the quietest pair was 1.32x |
| the same | | from compact 14.8, 15.6, 73.9 (machine overloaded) | most of that gain | 55 and 65% of it in the first two rounds |
| `even` | shared, 12 workers | default 38.9, 17.0, 16.1; scatter 28.8, 16.5, 17.6 | under 3% | level by medians; 35% slower on an overloaded machine |
| `jumping` | shared, 12 workers | default 16.4, 15.6, 15.6; scatter 15.8, 15.6, 15.0 | copes | level: the torus alone absorbs the spot |

`migration --peak` (shared, 24 workers) made 16 moves of 100,000 LPs in three runs, at 32M committed events a second or more. The
second around a move had a median of 104 to 108% of the rate before it, but **the worst in each run had 66, 68 and 62%, under the
target of 70%**. Checkpoints also cause dips, and we have not told the two apart. From one measurement to the next, with all
tiles landed between them, took at most 0.40, 0.42 and 0.55 s, against a target of 0.5 s.

The fixed compact placement was not timed over the whole main job, and the idle figures were not taken again after the
tolerance was raised.

## Faults on one machine

    benchmarks/failures/run.py

The seconds of a whole run that met the fault, on one machine of 32 cores, at `31c5bff`.

| fault | seconds |
|---|---|
| None | 4.3, 4.0, 3.9 |
| A machine is destroyed | 5.8, 5.7, 6.0 |
| The coordinator is | 5.9, 5.9, 5.9 |
| A worker is killed | 5.0, 4.9, 5.0 |
| A worker is frozen | 5.8, 5.7, 5.8 |
| A machine's workers keep dying | 5.2, 5.2, 5.2 |
| A disk hangs | 7.5, 7.7, 8.0 |
| A machine joins | 4.0, 4.2, 4.0 |

## A hundred machines at `ca1633c`

600 workers on 100 virtual machines of two cores and 8 GiB, in two zones, with TLS and two copies. The build was `ca1633c`. The hosts were busy: on quiet ones the bare loop takes 5 to 6 s.

| | night time, s |
|---|---|
| The bare loop | 9.2, 9.0, 9.1 |
| **Default**; the first is on fresh agents | **16.5, 14.4, 12.7, 12.7** |
| `--balancer none` | 12.1, 13.1, 12.7, 13.6 |
| Default, on 200 workers | 14.3, 13.8, 14.0 |
| Default, on 25 machines | 32.5 |

A night takes 1,115 to 1,321 core-seconds.

| with something amiss, one run each | night time, s |
|---|---|
| One machine sends 20 ms late | 13.9 |
| One loses 2% of its packets | 14.9 |
| One has a disk of 30 operations and 3 MiB a second | 19.3 |
| The zones are 10 ms apart | 16.5 |
| An agent is killed every 4 or 5 s, and restarted 2 s later | 33.4, with 7 recoveries |

| target | measured |
|---|---|
| 1.5 times as fast on 100 machines as on 50 | 1.2 times, at `c93a18a` |
| Fifty readers of `trips` cost under 10% | They double the time: 25.1, 25.7 and 21.8 s against 12.9, 11.6 and 11.5 s, at `c93a18a` |
| PHOLD with no locality in 7 s | 10.0 s, at `de10dfe` |

## Losses on 100 machines

The main job on 100 machines of two cores, at `01e24dec`, in eleven nights on one cluster. All had the pinned digests. The first, a calm one of 15.6 s, is left out.

| fault | seconds |
|---|---|
| None | 12.0, 12.6, 13.3 |
| A machine is frozen after 4 s | 13.7, 14.6, 12.9 |
| An agent is killed after 4 s | 15.2 |
| Three agents are killed, 4 s apart | 18.6, 16.4 |
| Ten machines are drained after 4 s. The command took 1.9 s, and the run executed no more events than a calm one | 13.2 |

## The targets of `3c1affbb` and `32b02e5a`

[The timings](../docs/evidence/performance.md#one-machine) are against `ca1633c`.

The main job takes 0.60 times the time and 0.62 times the core-seconds, which **misses** 0.5 and 0.6. On 8 cores it takes 0.51 and 0.57, which **misses** 0.4.
Chicago Regional and dense PHOLD **miss** 0.6 times the core-seconds, and most of the smaller runs take more memory than they did. With no locality, 192 workers take 5.2 times as long as 24,
which **misses** 3.

| target | measured |
|---|---|
| 0.9 times the bare loop's time | 1.4 times |
| 1.2 s more for each lost machine | 1.6 s |
| At most 0.6 s outside the simulation | 0.65 to 1.5 s |
| A checkpoint every second adds 10% | 3% on 32 cores, and 42% on five |
| Saving takes 60 core-seconds | 61 |
| 600 agents take 1.3 times as long as 100 | Four times |
| Kills every 4 s take 1.4 times a calm night | 1.47 times |
| Goodput of 0.8 and 0.65, with a loss and a join every 10 s and 5 s | 0.77 and 0.61 |
| Goodput of 0.45 with one every 2 s or 1 s; 0.75, 0.65 and 0.55 with pauses of 0.6, 1 and 2 s; 0.6 with 16M LPs | All met |
| A small study is 2.5 times as fast on four workers | 2.47 times |
