# Where the time goes on one machine

## The problem
On a quiet 32-core machine the main job ran for 44.1 s, and workers spent 21% of that parked at the window, waiting for
GVT. Two tiles on either side of a border in a jam correct each other to and fro, and GVT waits for every link of that
chain. [Pacing](pacing.md) had already made an *idle* worker answer at once. But here a worker has a thousand tiles and
a sweep takes tens of milliseconds, so a busy one passed a correction on only when its sweep ended. The chain fell
behind until everyone was parked, and then ran alone.

## What was tried
Commit 1191732 has each option behind a variable in the environment. These are seconds of running (core-seconds) of
`benchmarks/speed/run other-seed gridlock`, **one run each**. The chosen way was run twice, and gave 5.6 and 4.9 s on
`other-seed`, so differences under a tenth prove nothing, and core-seconds are the steadier figure.

| | switch | `other-seed` | `gridlock` | frames, `gridlock` |
|---|---|---|---|---|
| no repairs | `X_AGE=0` | 5.3 (124) | 3.2 (62) | 130k |
| **repairs for stragglers over 2 steps old** | `X_AGE=2 X_SLICE=100` | 5.6 (129), 4.9 (119) | 2.8 (62), 2.7 (60) | 180k |
| *the rest change one thing in that* | | | | |
| over 3 steps old | `X_AGE=3` | 4.9 (121) | 3.0 (62) | 129k |
| every straggler | `X_AGE=1` | 4.8 (125) | 2.8 (64) | 381k |
| sockets read every 300 us, not 100 | `X_SLICE=300` | 4.8 (119) | 2.8 (62) | 195k |
| a repair stops a step short | `X_SHORT=1` | 4.9 (126) | 2.8 (64) | 174k |
| no patience with stragglers | `X_PATIENCE=0` | 5.2 (126) | 3.0 (65) | 177k |
| a window 6 steps wider | `X_SPARE=6` | 4.8 (120) | 2.7 (62) | 190k |
| aggressive cancellation | `X_AGGRESSIVE=1` | 5.3 (132) | 3.3 (68) | 337k |
| a sweep of one pass | `X_ONE_PASS=1` | 5.0 (119) | 2.9 (61) | 207k |
| blocks of 4 by 4 tiles | `X_BLOCK=4` | 4.6 (110) | 2.7 (55) | 117k |
| tiles of 128 LPs | `X_TILE=7` | 4.4 (107) | 2.7 (60) | 333k |
| no huge pages | `GLIBC_TUNABLES` | 5.1 (125) | 3.0 (65) | 178k |
| steps fixed at 8 s | `--step` | 5.2 (132) | 3.1 (65) | 307k |
| at 16 s | | 4.8 (119) | 2.9 (62) | 208k |
| at 32 s | | 5.3 (124) | 3.2 (66) | 139k |

On the main job, again one run each. Only the first also made the report. With it, repairs later ran for 38.0 to 39.0 s.

| | running | core-seconds | waiting for GVT | for neighbours | frames | largest worker |
|---|---|---|---|---|---|---|
| no repairs | 44.1 s | 1,153 | 21% | 2% | 473k | 286 MiB |
| **repairs** | 38.9 s | 1,056 | 1% | 18% | 709k | 288 MiB |
| and blocks of 4 by 4 tiles | 39.6 s | 1,052 | 3% | 19% | 469k | 319 MiB |
| and a lead of 4, and the wider window | 35.4 s | 1,087 | 0% | 6% | 1,446k | 401 MiB |

## What was chosen
- **Repairs.** A worker reads its sockets every 200 us. If it finds a straggler older than a neighbour's ordinary step
  could have sent, it breaks into its sweep, runs the tiles with stragglers, oldest first, and sends the result at once.
  That takes half as many frames again, so a worker does it only if its machine has a core for each worker.
- **Lazy cancellation stays.** A rollback does make anti-messages at once, but one that meets its event again, sent anew
  and unchanged, vanishes with it in the outbox or the agenda. Without that, the jam took a fifth longer and nearly twice
  the frames. Holding anti-messages back beyond one sweep was not built.
- **The second pass stays**, though it is no faster: it saves a sixth of the frames.
- **The step's controller** is level with the best fixed step, so nobody needs to set one.
- **Larger blocks and tiles were left.** They save about a tenth of the core-seconds in the small cities, but the blocks
  gained nothing on the main job, and both leave less to spread a hot spot with on 600 workers.
- **The longer lead was left**, though it was the fastest. It takes 401 of a worker's 512 MiB, and on a cluster a wide
  window loses.

**Repairs have a price** where there are no chains. Run alternately, twice each, `phold-sparse` committed 80M and 77M events a
second without them, and 66M and 73M with them, at twice the frames. `phold-no-locality` was level: 29M and 37M, against 33M and
35M. This was found after they were chosen. Breaking in only while GVT is what workers wait for might avoid it, and was not tried.

## Wrong guesses
- We expected the 21% to become work. Most of it became waiting for neighbours: the chains had been hiding uneven sweeps.
  Thirty-two workers also share their cores with the agents, which take 70 to 100 core-seconds.
- **Spinning** in place of sleeping, to save the wake-up on each link (`X_SPIN=1`, without repairs): `gridlock` went from
  3.2 to 4.2 s, at twice the core-seconds.
- `malloc` and `memmove` have 5 to 7% of the samples, and we blamed logs that are shrunk and grow again. Shrinking an eighth
  as often left their shares where they were (2.2% and 3.1%), so it was dropped. The cause is not known. Higher thresholds
  for trimming and mapping in glibc changed nothing on traffic, and 1 to 4% on PHOLD.

## Massed events
The agenda kept its keys in one sorted list, which is quadratic when a tile has very many events in one step. An event that
would move more than 2,048 keys now waits in a heap. PHOLD with a million events on one LP and `--step 2000000` had saved
nothing when it was stopped after 40 s. It now finishes in 11 s (one run each, on a loaded machine).
