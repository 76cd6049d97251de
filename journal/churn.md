# Churn

**The problem.** Three steady machines and three rented ones, of which the oldest was replaced every 2 s. The main job saved
nothing for three minutes, though the steady three could have run it alone. With 16M LPs, a loss every 20 s gave 0.05 of a calm
run's goodput, and one every 5 s gave 0.19: *rarer* failures were worse. The answers were always right. There were five causes.

1. After a failure one second of work was saved, and the next cut came only after 30 times its cost.
2. Every recovery took in every machine, so the run always had some that were about to die.
3. Each failure in a row lengthened the timeouts and the rest between epochs, though the machine really was dead.
4. A machine that paused was dropped once, taken back, and then waited for each time.
5. We had not foreseen this one. A machine that reported a broken channel got a share of the blame, even if the other end was
   dead. After four losses with no checkpoint between, the *steady* machines were shunned, and the run went on with newcomers alone.

## The interval

It is the least of 30 times a cut's cost, Young's `sqrt(2 * cost * MTBF)`, and half of what is left between two failures
(`outlook.rs`). The costs outlive the epoch, so a recovery no longer begins with a cut that saves one second. It does so
only if the last epoch saved nothing. The MTBF is that of the worst span up to now, since a mean over a calm night would hide a storm.

## Who is worth the risk

A run's goodput is its cores, times the share of the time that none of its machines wastes. Machines are added, the least risky
first, while that rises (`probation.rs`). If all are equally risky, that is until failures waste half of the time. The hard part is
the risk, since a dead machine never comes back to be judged.

| the risk of a machine | outcome |
|---|---|
| No estimate: a back-off on all newcomers, once failures waste half the time | Not built. Each retry costs a failure, and one machine that flaps among 100 never reaches a half |
| Replay the past under each threshold of age | Not built. All survivors are older than the last loss, so every loss raises the threshold and the cluster dwindles |
| **That of the machines which lapsed after about as long an uptime** (`lapses.rs`) | One rule covers flapping, short-lived machines and failures at random. Machines on probation go on lapsing in plain view, so nothing is retried |

Wrong guesses on the way:

- **A failure costs detection, restart and half an interval.** With real processes that came to 1.3 s, while epochs of 2 s saved nothing. The run kept
  its rented machines for 20 s. What the last failure was seen to cost now counts, up to four times that.
- **A recovery should keep all the machines that it has.** Each doomed one then cost one more failure. Now only the longest-lived are sure to stay.
  These two changes together took a loss every 2 s from 0.19 to 0.29 (one run each).
- **A pause costs at most a failure.** Once its machine's timeout has grown it is waited out, however cheap a failure would be.
- **The coordinator remembers.** It sat on a rented machine three times in a row, and each successor began with no history. A guest
  now leaves the office to others for 0.8 s.

## Joins and timeouts

A change of machines costs a restart and the work done while its cut is saved. It is made if the gain, over what is left of the run or until
the next failure, is more. A recovery takes in any that are worth their risk, but waits only 0.2 s longer for them than for its own.

Only failures that no machine's loss explains lengthen the timeouts. The last failure never counts, since a link often breaks before its
machine is missed. A false alarm of under 2.75 s lengthens everyone's timeout, so three machines that pause in turn cost one alarm and not three.

## What it gained

Six agents of one worker each, in network namespaces on six cores of an idle 32-core machine, ran a PHOLD of 4M LPs that takes 20 s when calm.
Three were never harmed. Goodput is the events saved in 40 s or by the run's end, as a share of the calm runs' mean. Builds took turns, three times each, and all
runs had the sequential digests. Calm runs saved 768 to 863 thousand events a second before, and 812 to 842 after.

| fault | before | the policies (`8f7fcd58`) | with one policy off, one run |
|---|---|---|---|
| A loss and a join every 10 s | 0.66, 0.70, 0.66 | 0.61, 0.70, 0.51 | |
| Every 5 s | 0.33, 0.24, 0.06 | 0.39, 0.39, 0.31 | 0.06 with the old interval |
| Every 2 s | 0.00, 0.00, 0.00 | 0.27, 0.28, 0.21 | 0.00 with no probation |
| Every second | 0.06, 0.06, 0.06 | 0.28, 0.27, 0.27 | 0.22 with the old timeouts |
| A pause of 0.6 s every 3 s | 0.62, 0.70, 0.73 | 0.75, 0.81, 0.78 | |
| Of 1 s | 0.61, 0.63, 0.51 | 0.74, 0.76, 0.62 | |
| Of 2 s | 0.56, 0.52, 0.52 | 0.39, 0.42, 0.46 | 0.55 with no probation |

The last row got **worse**. This model's steps took over a second, so the others worked on through much of a pause, and it cost less than its length.
And the three steady machines reached 0.28 and not 0.5, for two reasons. GVT moved by whole steps, so half of the cuts saved nothing; the pace now keeps steps
short after a failure. And the run went on cutting every 2 s, which took a fifth of its time, for failures that it could no longer meet. It now forgets
them once all the risk lies with machines that it has left out.

In the simulator (`cargo test -p tidewarp-simulator --test sim churn -- --nocapture`), with both, a loss every
5 s went from 1.20 times what the steady machines take alone to 0.87, one every 2 s from 1.32 to 1.18, and pauses of 2 s from 1.25 to 1.17.

## Steps and pauses

A trace of that PHOLD showed that its whole run was 18 steps. GVT, and so each cut, lagged up to two of them, and the step was shortened only four steps after a failure.
Now a step may take a sixteenth of the interval between cuts, or 250 ms in a run that has not failed, and one that takes twice that is shortened at once.
It is never shortened for its time below 200 events for a worker or 0.1 ms for a tile. Without that floor, a run of 16M LPs whose first seconds were slow went to the shortest step there is.

Short steps make pauses worse, since a lead of two steps is then soon used up. Three machines that pause for 2 s in turn, every 3 s, allow these at best:

| policy | goodput, on paper |
|---|---|
| Wait for each | 0.33 |
| Leave all three out | 0.50 |
| Run ahead only while a round is stuck | 0.50, since the others then wait while the paused machine catches up. Not built |
| **Keep a lead that outlasts a pause** (`slack.rs`) | 0.78, the pace of one machine that pauses 2 s in 9 |

The lead grows only after a round has been held up, and only while under 1.5% of the events are undone. So the main job, which undoes 5%, gets none.
Probation now adds up only the part of each pause that the lead could not cover, and takes the worst machine for the rest.

Wrong guesses:

- **A few steps show the waste.** In a small model they often showed none, so pausing machines were kept for a lead that never came: 3.25 times what the steady machines
  take alone, in the simulator. With a hundred undone events added to those seen, it is 1.27.
- **A machine is up until it is given up.** Once the timeout covered a pause, a paused machine went on gaining uptime, outlived its lapses, and was invited in while it
  was frozen. That cost 0.85 against 0.70 in the simulator, with one such machine.

These are one or two runs each of the rig above, five rigs at a time on an idle 32-core machine, as shares of one calm run of 754 thousand events a second. That run began
slowly, on memory that the machine had never touched, so the shares may be a tenth too high. No digest was checked. The build lacked the floor of 0.1 ms, the quicker
return of a machine after a false alarm, and the mended uptime. The changes were not timed one by one.

| fault | goodput | target |
|---|---|---|
| A loss and a join every 10 s | 0.69, 0.91 | 0.8 |
| Every 5 s | 0.61, 0.70 | 0.65 |
| Every 2 s | 0.36, 0.54 | 0.45 |
| Every second | 0.48 | 0.45 |
| A pause of 0.6 s every 3 s | 0.79 | 0.75 |
| Of 1 s | 0.73 | 0.65 |
| Of 2 s | 0.51, 0.66 | 0.55 |
| 16M LPs with no busy work, and a loss every 20 s | 0.71, of a calm run that had a false alarm itself | 0.6 |

In the worse run of each pair, the coordinator was on a rented machine and was hit within six seconds. Its successor knew nothing of the churn. That is the largest loss left.
A guest with an empty disk now leaves a new cluster's record to the hosts too, which was how it had come by the office.

## Healthy machines left out

After repeated kills among 100 machines, two to six healthy ones had no work. We guessed that they were shunned for broken channels. They were those that had been
restarted earlier, and so were no veterans. The rate of failures is that of the worst span, so two losses that fall close together seem to waste more than all the time, and every machine
that could be put on probation was. Forty machines in the simulator show it (`kills::`): the epochs lacked 1, 1, 1, 4, 5 and 6.

| rule for a machine that is no riskier than the veterans | outcome |
|---|---|
| Left out only if the last six losses waste two thirds of the time | None was left out in 23 nights on 100 machines. In the simulator, whose losses cost more, nothing changed |
| And only if such machines are a sixth of all | Four were left out later. The veterans had outlived the lapses, which were then shared among the few young machines |
| **And a lapse is shared among those that were at risk when it happened** | None. The six machines of the other tests fare as before |

## The coordinator's own silence

In seed 10002153 the coordinator was cut off for 153 ms. Resent packets made that over 300 ms for some machines, which so had a lapse, and after the next failure the run had three machines of five.
A time in which no machine at all was heard is now taken off each one's lateness, as a pause of the coordinator's process already was. The case is `brief-cut-of-the-coordinator-shrinks-a-run`.
A coordinator whose network is slow, and never silent, still distrusts sound machines.

## A false alarm with 16M LPs

It was seen once, on memory that the machine had never touched, and six more calm runs of 13M and 16M LPs did not show it. An agent reads its workers' state on the thread that sends its heartbeats,
and took up to 32 MiB of fresh pages before any other task had a turn. It now yields after each 256 KiB. That this was the cause is a guess.

## At the end

With all of this and the second trace's changes to [restarts](restarts.md#a-second-trace), six rows of eight [meet their targets](../docs/evidence/performance.md#churn) in every run. Losses every 10 and 5 s miss by 0.03 and 0.04
at the median. The last row is `churn.py --lps 16000000 --events 700000000 --work-ns 0 --memory 4GiB --window 70 --no-sequential calm churn:20`. Its calm runs saved 29, 38 and 33 million events a second.
